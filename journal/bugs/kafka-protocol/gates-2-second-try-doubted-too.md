# gates-2: an idle kafka-python client could not delete a busy stream

**Found by** the tester of [the fix for errands-2](errands-2-request-ahead-of-its-closing.md) (a model), which caused it. No release had it.

**How it showed.** `IdleAdminTest` failed once with `NotControllerError`. Then 10 of 16 clients did, which had each talked to every node, been idle for 10 s, and deleted a stream that took an event meanwhile.

**Cause.** On `NOT_CONTROLLER`, kafka-python asks any node for the controller, and tries just once more. That node names itself. If its connection had been silent too, the deletion came within a second of the silence's end, and so was doubted like the first.

**Fix.** When such a client ends a silence by asking for all metadata, the answer waits for that second. A deletion that awaited the answer is then in time. One that a proxy delivers together with the question is still doubted. All 16 clients now succeed.

| weighed, and dropped | why |
|---|---|
| Trusting any request that follows an answer | A proxy can deliver two held requests a moment apart. |
| Naming one controller to kafka-python too | Its constructor needs the controller, so it would fail in the seconds after that node's death. |

**Test.** `LateRequestsTest.aDeletionThatAwaitedTheControllersNameIsInTimeButOneThatCameWithTheQuestionIsNot`.

**Cost.** After 7 s of silence, listing all topics takes a second longer for an administrator whose client is kafka-python or gives no name, as kafkajs doesn't. On an open cluster everyone is an administrator.

# errands-2: a request that was held up in its sender's own network was carried out

**Found by** the tester of the fix for [ledger-1](../node/ledger-1-release-read-late.md) (a model). [errands-1](errands-1-commit-of-a-dead-consumer.md) has the same cause.

**How it showed.** A client sent a release while its packets were being dropped, and closed its socket. Its kernel delivered the request 27 s later. That lifted a later hold, and she was erased.

**Cause.** An open connection was taken as proof that the sender still waited. But TCP sends the closing only once the request has been acknowledged, and by then the change was made.

**First fix.** After 7 s of silence on its connection, a change waited a second for its closing. That left a closing that came later, or never.

**Second fix.** A request can be no older than the last thing that its sender heard from the node.

- HTTP refuses a change after 7 s of silence, or of a stall in its handshake, head or body (`Transit`). The node closes a connection that has been idle for 6 s, so an idle client opens another and is not refused.
- Every answer has the node's time. The command echoes that of its probe, and the change is refused 4 s after it. That holds whatever lies between them. The console only reads.
- Kafka's idle connections can't be closed, since librdkafka would log in again every few seconds. The kernel sends each a keep-alive every second, so the node can tell a cut from idleness, and refuses a change that ends one (`Silences`).
- A proxy hides a cut. So after any long silence, Java's admin client is made to ask again, which it does by itself. Another client is refused if the stream was made or altered, or the offsets were committed, in that silence (`LateChanges`).

**Weighed, and dropped.** `100 Continue` must be asked for by the client. Sending the first byte of a Kafka reply makes a closed socket answer with a reset, but not one that was left open. A Kafka request's timeout is a length with no start, so it shows only that a request after a shorter silence is in time.
`Connection: close` on every answer would cost each request a handshake.

**Tests.** `LateRequestsTest`, which has a case for each of these. Its case of a raw socket that is silent for 9 s and then gets 200 contradicted the fix. Real clients that idle for as long replace it.

**Cost.** A program that keeps an HTTP connection without a pool must open another after 6 s, not 30. Each idle Kafka connection costs two packets a second, and is dropped after a cut of two minutes.
An idle librdkafka or Python admin client fails once if someone else has made or altered the stream meanwhile. A change after a silence still waits a second.

## What a proxy could still do, and what that fix broke (errands-2, field-8, field-10)

**Found by** a review of the known issues, and a tester of field reports (both models).

- A deletion from any client but Java's, held by a proxy, destroyed the events that were appended meanwhile.
- field-8: Java's client with `retries=0` failed after every pause, since each of its requests was made to come again.
- field-10: a tool that waited for a group's consumer to stop could not reset or delete the group, since the last commit counted as a change.

**Cause.** The node asked who had sent the request, and not what it would destroy. It gets the same bytes at the same times from a held request as from a tool that was idle, so only that question has an answer.

**Fix.**

- No client is refused for its silence alone. A deletion, or a trim to the end, asks each partition's leader when it last took an event, and is refused if that was in the silence. A trim to a given offset takes only what its sender knew of.
- A refused deletion gets `NOT_CONTROLLER`. Java's client, kafka-python and kafkajs then ask again, which proves that they still wait.
- librdkafka asks again for nothing (it was tried with a closed connection, and errors 5, 6, 7, 13, 14, 41 and 89). It is told that the last log node is the controller, and that node closes its idle connections (`IdleAdministrators`).
- Members' commits no longer count against a reset or deletion of their group. Kafka's own rule, that the group be empty, still holds.
- Over HTTP, the four operations that destroy must echo the node's time if a proxy's header shows that one has read them. A proxy that only passes TLS on can't hold a new connection's request unseen, since the handshake needs the sender.

| weighed, and dropped | why |
|---|---|
| Refusing every deletion after a silence | Fails every idle librdkafka tool, with nothing at stake. |
| Closing idle librdkafka connections on every node | An idle client would reconnect and log an error every few seconds, for ever. On one node, it soon settles on another. |
| Answering `REQUEST_TIMED_OUT` | librdkafka reports that as success when its operation timeout is 0. |
| Requiring the echo of every HTTP deletion | Breaks `curl` and every script, where no proxy is involved. |

**Tests.** `LateRequestsTest.kafkaRequestsThatAProxyHeldUpSpareTheEventsThatWereAppendedMeanwhile` and `aDeletionThatAProxyHasReadWholeMustEchoTheTime`; `IdleAdminTest`, with all four families. The expected-failure test deleted an empty stream, which destroys nothing, and the first of these replaces it. It also takes over the case of Java's client.

**Cost.** A node looks at each replica's end four times a second (`LastAppends`), so an event from just before a silence can count as within it. An idle librdkafka administrator may log a disconnection or two. This fix caused [gates-1](gates-1-librdkafka-waited-for-a-dead-controller.md) and [gates-2](gates-2-second-try-doubted-too.md).

**Limits.** In each, the node sees just what it sees in a case that must work.

- A held reset or deletion of an empty group replaces what its members committed meanwhile, as on Kafka. No event is lost.
- Java's client with `retries=0` fails once if it deletes a stream that took events in its silence. Clients other than Java's fail once if they trim such a partition to its end, or reset a group whose consumer uses `assign()`.
- An open cluster has no handshake, so a new connection's first request can't be dated. It listens only on loopback, and trusts every process there.

## An event between the check and the deletion

That fix checked, and then acted, so an event that was appended in between went with the stream. Its author had listed this as a limit.

`NewerEvents` now asks again once the stream takes no more appends, or the trim's end is fixed. That costs one more call to each partition. `NewerEventsTest` shows it.

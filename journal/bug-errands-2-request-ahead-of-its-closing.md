# errands-2: a request that was held up in its sender's own network was carried out

**Found by** the tester of the fix for [ledger-1](bug-ledger-1-release-read-late.md) (a model). [errands-1](bug-errands-1-commit-of-a-dead-consumer.md) has the same cause.

**How it showed.** A client sent a release while its packets were being dropped, and closed its socket. Its kernel delivered the request 27 s later. That lifted a later hold, and she was erased.

**Cause.** An open connection was taken as proof that the sender still waited. But TCP sends the closing only once the request has been acknowledged, and by then the change was made.

**Fix.** A request can be no older than its connection's silence. After 7 s of that, a change waits a second before it is checked and begun, so that its closing can arrive.

Refusing every such change would need no guess about time, but would fail programs that keep a connection and don't retry. Closing idle connections sooner would race with those clients' requests.

**Test.** `LateRequestsTest.deletionsThatEndALongSilenceAreNotCarriedOutIfTheirConnectionsThenClose`.

**Cost.** That second, also for a commit by a consumer that picks its own partitions and commits less often than every 7 s.

**Still open.** A network that delivers the late request, and then nothing for a second, still gets it carried out. So does a client that gives up without closing. To the node, both look just like a client that is waiting.

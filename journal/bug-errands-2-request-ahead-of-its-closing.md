# errands-2: a request that was held up in its sender's own network was carried out

**Found by** the tester of the fix for [ledger-1](bug-ledger-1-release-read-late.md) (a model). [errands-1](bug-errands-1-commit-of-a-dead-consumer.md) has the same cause.

**How it showed.** A client sent a release while its packets were being dropped, and closed its socket. Its kernel delivered the request 27 s later. That lifted a later hold, and she was erased.

**Cause.** An open connection was taken as proof that the sender still waited. But TCP sends the closing only once the request has been acknowledged, and by then the change was made.

**First fix.** After 7 s of silence on its connection, a change waited a second for its closing. That left a closing that came later, or never.

**Fix.** A request can be no older than the last thing that its sender heard from the node.

- HTTP refuses a change after 7 s of silence, or of a stall in its handshake, head or body (`Transit`). The node closes a connection that has been idle for 6 s, so an idle client opens another and is not refused.
- Every answer has the node's time. The command echoes that of its probe, and the change is refused 4 s after it. That holds whatever lies between them. The console only reads.
- Kafka's idle connections can't be closed, since librdkafka would log in again every few seconds. The kernel sends each a keep-alive every second, so the node can tell a cut from idleness, and refuses a change that ends one (`Silences`).
- A proxy hides a cut. So after any long silence, Java's admin client is made to ask again, which it does by itself. Another client is refused if the stream was made or altered, or the offsets were committed, in that silence (`LateChanges`).

**Weighed, and dropped.** `100 Continue` must be asked for by the client. Sending the first byte of a Kafka reply makes a closed socket answer with a reset, but not one that was left open. A Kafka request's timeout is a length with no start, so it shows only that a request after a shorter silence is in time.
`Connection: close` on every answer would cost each request a handshake.

**Tests.** `LateRequestsTest`, which has a case for each of these. Its case of a raw socket that is silent for 9 s and then gets 200 contradicted the fix. Real clients that idle for as long replace it.

**Cost.** A program that keeps an HTTP connection without a pool must open another after 6 s, not 30. Each idle Kafka connection costs two packets a second, and is dropped after a cut of two minutes.
An idle librdkafka or Python admin client fails once if someone else has made or altered the stream meanwhile. A change after a silence still waits a second.

**Still open.** Both cases need a proxy that holds a request for over 7 s, and hides that its sender has gone.

- A Kafka tool other than Java's can still delete or trim a stream that nobody has altered, with the events that were appended meanwhile. The node gets the same bytes at the same times as from a tool that was idle and is waiting. That tool doesn't ask again, so a node that refused the one would always fail the other.
  The test is `aKafkaDeletionThatAProxyHeldUpSparesAStreamThatNobodyHasAltered`.
- An HTTP program that echoes no time is believed if its new connection was held up too. The echo closes that.

**Why it stays open.** A node can tell a held request from a fresh one only by something that its sender has heard lately. A proxy may answer for the sender below TLS and Kafka's protocol, so that must be in the request, or in a second one.

| way | why it fails |
|---|---|
| A time in the request | Kafka's deletions have no field for it. An HTTP program that echoes none sends the same bytes whenever it sends them. To require the echo would refuse `curl`, and every script for 0.1.0 and 0.2.0. |
| A reply that makes the tool ask again | Tried with librdkafka 2.0.2 against a mock broker: closing the connection, and errors 5, 6, 7, 13, 14, 41 and 89. Each time it sent `DeleteTopics` once, and failed. |
| Closing every idle connection | Every idle librdkafka client would log in again every few seconds, and a deletion that crossed the closing would fail. |
| Refusing if events were appended in the silence | That is any program which makes a stream, writes to it for ten seconds and deletes it. It would fail each time, with no fault at all. |

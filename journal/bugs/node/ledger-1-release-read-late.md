# ledger-1: a request that its sender had given up on was carried out later

**Found by** the tester of the fixes to holds (a model). [erasure-5](../keeper/erasure-5-late-release.md) is of the same kind.

**How it showed.** The command gave up on a paused node, and succeeded on another. When the first node went on, its release lifted a later hold, and she was erased. A late `stream delete` destroyed the 100 acknowledged events of a stream that had been made again.

**Cause.** Nothing tied a change to a sender who was still waiting. It could wait in a socket, in the node's retries through a cut, or on its way to a leader.

**First fix.** The command sent the ledger's version with each release. That left every other request, and every other client.

**Fix.** Each admin action and each changing Kafka admin call runs as an `Errand`, which follows its work through tasks, timers and calls.

- It is checked at the start, after its audit record, and before each change leaves the node. It ends when its connection has closed, when the node has been paused since it came or just before, or when the node has been cut off since (`Errands`).
- A call that is marked `asChange` first reads the receiver's steady clock, and carries its time limit on that clock. The receiver refuses it after that. A node of an earlier release doesn't tell the time, and is sent no limit.
- Steps that only protect are finished regardless: enforcing a revocation, bringing a hold into force, reopening a stream.

**Tried on paper, and dropped.** Refusing all of a node's changes while any abandoned request runs needs no context, but one Ctrl-C would stall the node's other work. Reading `/proc/net/tcp` to see a closed connection took 20 to 40 ms, so `OwnSockets` asks about the descriptor.

**Tests.** `ErrandsTest`, `HeldPeopleTest.aReleaseWhoseSenderLeftDuringACutLiftsNoLaterHold`, `OwnSocketsTest`, and `LateRequestsTest` on real processes.

**Cost.** One more round trip for each change that a request makes, and for each command to the ledger. A node takes no change for 2 s after a pause of 2 s. A client that half-closes its connection gets 503. Ctrl-C stops an action between its steps, as a crash of its node would. A frame between nodes may have one more field.

**What no node can know.** A sender may give up while its change is within its time limit, or without closing its connection while the node is running and in touch. Such a request is still under way, for seconds. The manual says so.

# estate-2, screens-1: lag went by what was sent, and not by what was handled

**Found by** the tester who moved an estate from Kafka, and the tester of the console (both models).

**How it showed.** A kcat group prefetched 5,000 events, handled one and exited. `consumer lag` and the metric said 0, and the console showed a green 0. No stall was raised.

**Cause.** A leader judged a consumer by its last fetch, and clients fetch far ahead of their programs. Nothing tied a consumer to a group: a fetch names only the consumer. `RestartCheck` covered one case, by matching repeated rewinds against every group's commits.

**Fix.** A coordinator that takes a consumer's commit, or admits it to a group that has commits, records the pair in the metadata (`Readership`). Leaders ask the coordinators for those groups' commits, and `Standings` puts the consumer at the lowest. `RestartCheck` is gone.

| case | choice |
|---|---|
| The group has no commit on one partition, though it was sent all of it | It stands where its fetches began, which is saved with the positions. The partition's start would give a group that began at the end a lasting false lag. |
| One name has several groups | The lowest counts, and is named. Letting a newer group replace an older one would spare those who make a group at each start, but would hide a stranded one. |
| A filtered client's commit stays at its last wanted event | What its fetches found unwanted is skipped, and its limit runs from the last time at which nothing waited. Otherwise each rare event would raise an alarm until its commit. |
| Connect commits once a minute, and the limit is 45 s | A group named `connect-…` has a minute more. Taking fetches as a sign of life would hide a hung librdkafka program, which fetches in the background. |
| The coordinator is away | The lag is unknown and the metric absent. Standing time is counted only up to the last answer. |
| Every consumer that commits is always a few seconds behind | Events of the last 10 to 15 s are counted from pages of their own, so that they can't crowd out a stranded consumer. Where they aren't all counted, the console says "under 15 s". |

**Weighed and not built.** Storing the consumer's name in each commit: Kafka's record has no field for it but the client's own text. Tying at OffsetFetch: a stuck consumer that merely looked at a healthy group would look well. Tying at every join: a member that keeps its offsets elsewhere would lag for ever.

**Limit.** A consumer that exits before its group's first commit can't be told from one that never commits, and is judged by its fetches.

**Tests.** `CommittedLagTest`, and `ConsoleLagTest.aConsumerThatFetchedFarAheadOfItsCommitIsBehindAndStalls`.

**Cost.** A fetch does less than before, and a commit adds a look-up in the metadata's image. There is one metadata write for each new consumer or group, gathered for 250 ms. During a migration each node reads the tied groups' commits every 2 s, from the coordinators' memory. Shared and saved positions are twice the size. None of this was timed.

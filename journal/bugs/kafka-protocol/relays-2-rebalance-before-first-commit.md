# relays-2, lead-5, lead-6: a filtered group with no commit skipped events

**Found by** the tester of clients and imports, and by a reviewer of the known issues (both models). The fix of [feeds-10](feeds-10-no-commit-before-first-event.md) left them.

**How it showed.**

| id | case |
|---|---|
| relays-2 | On 400 partitions, a second kafkajs member started 3 s after the first. Of 20 events that came in between, 11 were never delivered. |
| lead-5 | By reading: two kafkajs members with one name and host shared their first positions, so one's stale commit could make the other skip. |
| lead-6 | A librdkafka group began at the end, committed each message that it got, and was restarted around its first wanted one. It lost that, and gets it without `--types`. |

**Cause.** A filter hides the events that would make a client commit, and no request says whether a group means to begin at the start or the end. feeds-10 drew that out of kafkajs alone, with a position that was out of range.

**The first fix** kept each first end in the coordinator's memory until kafkajs had committed it. A change of coordinator lost them.

**Fix.** The declaration says it: `--types` needs `--start`. When such a consumer asks for a position that its group lacks, `GroupStarts` commits it before answering. `FirstPositions`, `FirstEnds` and `NowhereFetches` are gone, and so is the recognition of kafkajs by its versions.

| trap | choice |
|---|---|
| Kafka's coordinator has no conditional write. | Every commit enters through `CommitOrder`, which tells the writer of any that came after its read. Waiting until no commit is under way could starve in a busy group. |
| The first design stored it only for groups with members. | A consumer that picks its own partitions and commits loses events in the same way, so it is stored for any group. A tool that asks under the consumer's name only fixes the start sooner. |
| On an import, an own commit ends the following, and a copy that the source lacks puts the group in doubt. | A first position is marked as neither. The source's replaces it. |
| A member that never commits would lag for ever at its first position. | That mark also keeps its joins from tying it to the group's commits. |
| An older declaration has no start. | Its group waits, with `group-waiting`. The start would replay history to a program that wants only news, and the end would lose events. During a rolling upgrade no start can be declared, so until the switch only clients with no name wait, and the others do as under 0.3.0. |

**Tests.** `FilteredStartTest`, `FilterWithoutStartTest`, `CommitOrderTest`, `ConsumersTest.typesNeedAStart`, and `GroupFailoverTest.aFilteredKafkajsGroupBeginsWhereItFirstJoinedThoughItsCoordinatorRestarts`.

**Cost.** Scripts that declare types need the flag. A group's first ask waits for one commit, and decodes its shard's rows to find a member's name. Each commit takes a lock while it is queued. A fetch loses a check.

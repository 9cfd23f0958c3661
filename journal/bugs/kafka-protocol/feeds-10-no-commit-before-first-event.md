# feeds-10: a filtered kafkajs consumer had no commit until its first wanted event

**Found by** the tester of clients and connectors (a model).

**How it showed.** A new group with default settings and `--types refund` passed 30 orders, and restarted. A refund came meanwhile, and it never got that. With no filter it does.

**Cause.** It is moved over unwanted events by markers. By its source, kafkajs commits past those only if it has an `autoCommitInterval` or a threshold. With no commit it starts at the end again.

**Fix.** Told that it is out of range, kafkajs commits -1 or -2 for its group, which says where the group begins. So a filtered member with no commit is given a position that every leader calls out of range, and that commit is stored as the log's end or start when it asked (`FirstPositions`).

The first fix left three cases:

| case | fix |
|---|---|
| kafkajs was known by its assigner's name, which a program can change. | It is known by its versions: no name, JoinGroup 5 and OffsetFetch 4. Java and librdkafka give names, and kafka-python 2.0 has neither version. |
| Only the connection that had joined was answered so, and kafkajs reconnects without joining. | The node remembers who joined, by group, name and address. A new coordinator makes it join again. If the commit's reply is lost, its repeat is stored as the same offset. |
| A commit on an import that isn't promoted would end the following of its source. | It is stored as a copy, which the source's position replaces. |

These were weighed and not built:

- Answering OffsetFetch with the log's end as it was when the group first asked. The request doesn't say whether the group starts at the beginning or the end, so one that starts at the beginning and crashes early would skip all of history.
- Committing for the group where it fetches. A fetch names a consumer and no group, and one consumer may have several groups at different positions.
- Sending it a record to commit. It would hand that to the program.
- Answering a heartbeat with a rebalance, on which kafkajs commits what it has passed. It then begins each idle partition at the end again, and skips what came in between.

**Tests.** `StockClientsTest.aFilteredKafkajsGroupCommitsWhereItBeginsAndMissesNothingAfterARestart` and the three after it, and `ImportFaultsTest.aFilteredKafkajsGroupKeepsWhereItBeganAndStillFollowsTheSource`. With the first fix, the finder's script passed unchanged.

**Cost.** kafkajs logs an error and makes a commit once for each partition. Until its first wanted event, a consumer with `autoCommit: false` sends the same requests as one without. So a filtered one that never commits now resumes where its group began, and not at the end: it repeats events, where the other lost them.
kafkajs's admin client asks just as its consumer does. Under a member's name and address, within two minutes of the join and before that commit, it is shown the same position.

This fix was later replaced by [`--start`](relays-2-rebalance-before-first-commit.md).

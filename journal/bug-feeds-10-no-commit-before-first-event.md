# feeds-10: a filtered kafkajs consumer has no commit until its first wanted event

**Found by** the tester of clients and connectors (a model).

**How it showed.** A new group with default settings and `--types refund` passed 30 orders, and restarted. A refund came meanwhile, and it never got that. With no filter it does.

**Cause.** It is moved over unwanted events by markers. By its source, kafkajs commits past those only if it has an `autoCommitInterval` or a threshold. With no commit it starts at the end again, as it would on a Kafka topic that held only the refunds.

**Still open.** No change of the server was made. These were weighed:

- Answering OffsetFetch with the log's end as it was when the group first asked. The request doesn't say whether the group starts at the beginning or the end, so one that starts at the beginning and crashes early would skip all of history.
- Committing for the group where it fetches. A fetch names a consumer and no group, and one consumer may have several groups at different positions.
- Sending it a record to commit. It would hand that to the program.

The manual names the setting that avoids it. The finder's script passes with `autoCommitInterval: 1000`.

**Test.** `testing/bugs/feeds/feeds-10.py`, which is expected to fail.

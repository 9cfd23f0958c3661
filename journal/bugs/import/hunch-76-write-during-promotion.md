# hunch-76: `source-written` named events that had been copied

**Found by** the tester of connectors (a model), from reading.

**How it showed.** A producer went on writing to the source through `stream promote --source-lost`. The alarm said that 41 events were not here, and 37 weren't. Whoever sent them again stored four twice.

**Cause.** The copiers ran on between promotion's last look at the logs and their node's hearing of it.

**Fix.** Promotion first marks the stream as `Closing`, as a deletion does, and waits until every leader has the mark and has committed its last load (`LoadBarrier`). Then it looks, and commits only if the mark still stands.
The mark goes with that commit, when a load may still be waiting for its keys. So each batch is checked again as it enters the log.

**Not taken.** Counting from where the copy really ended. Those events would not have been compared, and groups' positions are cut off at the promoted offsets.

**Test.** `ImportFaultsTest.whatTheAlarmCountsAsWrittenAfterPromotionIsNotHere`.

**Cost.** One more commit of metadata. Promotion takes about 6 s longer while a log node is silent, and is refused if the keepers are out of reach too. If its node dies, copying waits up to 40 s. It holds once every node has 0.3.0.

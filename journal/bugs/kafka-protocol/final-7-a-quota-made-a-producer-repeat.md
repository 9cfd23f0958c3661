# final-7: under a quota, the generated settings stored events twice

**Found by** the tester of the last checks before 0.4.0 (a model).

**How it showed.** kcat with the generated `librdkafka.properties` stored 40,000 lines as 52,870 events. A later script, record-2, repeated it.

**Cause.** The file had a time limit of 3 s and no idempotence. A delayed request timed out, and was sent again though it was stored.

**Fix.** The file turns idempotence on. With only that, repeats used the quota up: 4 MB at 100 kB/s took about three minutes. So an idempotent batch's repeats, which `ChargedBatches` knows, cost a sixteenth. Making them free would have let a client keep a node busy with them. On a secure cluster, `quota set` also refuses an unknown user.

**Test.** `GeneratedSettingsTest` and `ChargedBatchesTest`.

**Cost.** librdkafka refuses `acks=1` beside that setting. Copies of the old file need the line added.

# trails-10: a retention of 0 was refused

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** `retention.ms=0` got "must be a positive number, or -1", though the manual says that it works as in Kafka.

**Cause.** To a stream, 0 means no limit, so `TopicConfigs` refused it for both limits.

**Fix.** It is stored as 1, as an import stores it.

**Cost.** It reads back as 1.

**Test.** `TopicUpkeepTest.aRetentionOfZeroIsTheShortestAndNotNone`. `aSettingIsHonouredOrRefused` demanded the refusal, and now tries a value that Kafka refuses too.

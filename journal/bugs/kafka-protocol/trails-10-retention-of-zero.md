# trails-10: a retention of 0 is refused

**Found by** the fixer who tried the testers' leads (a model). **Open.**

**How it showed.** `retention.ms=0` gets "must be a positive number, or -1", though the manual says that it works as in Kafka. Nothing is changed, and 1 is accepted.

**Cause.** To a stream, 0 means no limit, so `TopicConfigs` refuses it for both limits.

**Weighed, and not tried.** It could store 1, as an import does, and show 0. `TopicUpkeepTest.aSettingIsHonouredOrRefused` demands the refusal, and must be replaced first.

**Test.** `testing/bugs/run trails-10`, which is expected to fail.

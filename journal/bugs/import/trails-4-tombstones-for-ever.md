# trails-4: a table with `delete.retention.ms=-1` could not be imported

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** With that setting, which a tester expected of Redpanda, the new stream's settings were refused. No Redpanda was run.

**Cause.** The source's value was copied as it was, and a stream takes no negative time.

**Fix.** The import gives the stream the longest time there is, so it keeps its tombstones too.

**Test.** `TopicSettingsTest`.

**Cost.** None.

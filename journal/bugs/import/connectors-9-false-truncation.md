# connectors-9: a deposed broker of the source stopped the import as truncated

**Found by** the tester of connectors and imports (a model).

**How it showed.** After a restart of a log node, the import stopped for good, though the source had every event.

**Cause.** One broker's end offset, or one out-of-range error, was taken for a loss.

**Fix.** `SourceTopic.requireLacking` first asks as in [connectors-8](connectors-8-deposed-source-broker.md). If any broker leads to the offset, the import only tries again.

**Test.** `SourceTopicTest.aDeposedLeaderDoesNotStopTheImportButALossDoes`.

**Cost.** A real truncation is reported only once the replicas' brokers answer.

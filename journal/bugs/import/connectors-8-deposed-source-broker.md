# connectors-8: promotion believed a deposed broker of the source

**Found by** the tester of connectors and imports (a model).

**How it showed.** The source's leader was cut off from Kafka's controller, and its successor took 500 events. Promotion passed without them.

**Cause.** The source's end came from whichever broker gave the metadata.

**Fix.** `SourceTopic.ends` asks through each live replica's broker, and takes the highest end. A successor is one of the replicas, and a high watermark never falls, so no epochs need be stored. If one of those brokers is silent, promotion is refused.
An import that is reading from the deposed broker stays behind, and can't be promoted, until that broker hears of its successor. `import-status` still asks one broker.

**Test.** `SourceTopicTest.theEndIsNotTakenFromADeposedLeader`.

**Cost.** Promotion opens a client for each such broker, twice.

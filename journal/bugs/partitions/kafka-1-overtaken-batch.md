# kafka-1: a batch was reported delivered and never stored

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A new librdkafka producer's first batch died with its leader's term. Its second arrived when that node led again, and was stored, which the client took as acknowledging both.

**Cause.** A partition that has forgotten any producer took any sequence from an unknown one. The connection remembered only refusals that were immediate.

**Fix.** `ProducerTrails` remembers every batch that ended unacknowledged, or is still open, and nothing overtakes it. The listener's own refusals now go through the appender for that. A Java producer can have its earlier batch on another connection, so it is never let in mid-sequence: it gets 45 and renumbers.

**Test.** `ProducerAnswersTest`: the two tests of a batch that is not overtaken, and that of a client that renumbers.

**Cost.** About 200 bytes for each producer and partition on a connection. A forgotten Java producer retries once.

**Rejected.** A time of issue in producer ids misses an old producer that is new to a partition. A bit in the id for Java would be set at random in the ids that running producers already have.

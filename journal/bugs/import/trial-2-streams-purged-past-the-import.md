# trial-2: Kafka Streams purged its repartition topic past the import

**Found by** a model that moved a test estate by the manual, after restarting the cluster.

**How it showed.** The import of `spend-app-by-buyer-repartition` stopped for good, as trimmed, and so refused the whole estate's promotion.

**Cause.** Streams deletes what it has processed, every 30 s and up to its last commit. So an import that is a moment behind can be overtaken, and a second import fares no better.

**Options.**

| option | verdict |
|---|---|
| Leave such topics out | Loses the events that are in one when its job stops. |
| Pass over any deletion in a topic that has no retention | An operator's deletion doesn't show that the consumers which have moved here had read the events. |
| Pass over it only under Streams' names, and with no retention | Chosen. Only the job reads the topic, and its position is at or past the purge. |

**Fix.** The copier makes a gap up to the source's start (`Repartitions`). The comparison counts those offsets as unchecked.

**Test.** `ImportByPatternTest.whatKafkaStreamsHasPurgedIsPassedOverAndNoOtherLossIs`.

**Cost.** Three questions whenever such a topic's copying begins. It rests for a second when it is overtaken.

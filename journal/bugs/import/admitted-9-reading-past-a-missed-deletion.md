# admitted-9: a consumer read past a deletion that an import had missed

**Found by** the fixer of [tables-5](tables-5-the-watch-trusted-old-settings.md) (a model), as that fix's remainder.

**How it showed.** The source removed a tombstone while the import was behind. Consumers got the later events, and so a table that the source never had.

**Cause.** A hole was copied and served at once, and judged afterwards.

| option | verdict |
|---|---|
| Serve only what has been compared | Every imported event would wait about a second, and for the controller. |
| Copy nothing past a hole until it is judged | A first copy meets thousands, and each verdict reads the whole table. |
| Record the hole before loading past it | Chosen. An import with no holes never waits. |

**Fix.** `HoleMarker` puts the partition in doubt on every node first. `Withholding` then serves only what an earlier comparison of the tables vouched for, and shows clients a log that goes on. They keep the row, as the source did at their offset, and nothing can give them its deletion. So the stop names them.

**Test.** `MissedDeletionTest`, with Java, librdkafka, kafka-python and kafkajs.

**Cost.** Consumers of a cleaned topic wait until its first copy is compared, and again whenever the import falls behind the cleaner. So do, once, those of an import with gaps that 0.3.0 began. Copying past a hole needs the controller. Transactional stretches are fetched a fourth time.

# apps-8: an import deleted events that a group at the source had yet to read

**Found by** the tester of applications and imports (a model).

**How it showed.** Kafka still served events that were past `retention.ms`. Here they had expired at once, so the moved group reset to the end.

**Cause.** The topic's retention applied from the import's first second, and Kafka's own lags by up to a segment.

**Fix.** The import publishes where each of the source's partitions begins, in `SourceStarts`, and retention stops there. That ends when the source has dropped all that was copied, is written off, or is given up with `--source-lost`.

**Test.** `UpkeepTest.retentionStopsWhereTheSourceOfAnImportBegins`, and `ImportFaultsTest.retentionDeletesNothingThatTheSourceStillServes`.

**Cost.** Until the write-off, a stream keeps at least what its source does, whatever its own retention. Promotion does not look for groups below a start that `stream trim` or an older release has moved.

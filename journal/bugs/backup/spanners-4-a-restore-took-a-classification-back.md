# spanners-4: restoring one partition made its stream plaintext, and the others could not be restored

**Found by** the tester of the operator's tools (a model).

**How it showed.** A table was compacted, classified `--no-personal-data` and backed up. Two partitions were lost. The first one's restore made the stream `plaintext`, and the second's was then refused for good.

**Cause.** The classification keeps how far each partition had deleted, so that a recovery which undoes that takes the word back. A restored log has had no pass of compaction, so it looked like one.

**Fix.** A leader whose log is empty after a recovery records that recovery's number in the `Purge`, at the latest before its first chunk. Only a log whose last recovery has that number is excused. A backup that was taken as `no-personal-data` may now be loaded into a `plaintext` stream, which mends what 0.6.0 left. The stream can't be classified back while a partition loads.

| not chosen | why |
|---|---|
| Clear the partition's extent, as the report proposed | A disk that was given up can be found and recovered, with the deleted plaintext: a false `erased`. |
| Mark the log as restored, and excuse any marked log, as the design proposed | The mark outlives its reason. The restored log can take personal data, be cleaned and be classified again. It is also a new replicated format. |

**A second bug,** which its test found. A recovered log could run a pass of its own, and so count as many as the classification had, although it had lost the row that replaced someone's name. The stream then served that as `no-personal-data`. So passes now count only in the log that had them, by its number of recovery.

**Test.** `ClassifiedRestoreTest`.

**Cost.** A later `partition recover` of a table that was compacted before its classification, restored or not, makes the stream `plaintext` until it is classified again.

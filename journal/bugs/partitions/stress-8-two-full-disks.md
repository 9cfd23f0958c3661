# stress-8: with two disks full, retention could not make room

**Found by** the reviewer of limits and load (a model).

**How it showed.** Both followers of a partition filled their disks, and its leader had room. Retention was cut to 5 s. Nothing was deleted, and appends got no answer.

**Cause.** The leader refused appends only for its own disk, so it logged events that no follower would take. The trim came behind them, as would a marker, a retirement or an assignment, and was never committed.

**Fix.** A node that has stopped copying tells its peers, and a leader that needs such a follower refuses appends with `KAFKA_STORAGE_ERROR`. Events may be logged before it hears. So a follower that is sent uncommitted events again, while the leader has committed nothing for 0.7 s, takes them into the reserve, down to a sixteenth of it (`RefusedEntries`). A follower that is merely catching up never does.

**Not chosen.** Refusing as soon as a majority is below the whole reserve: the followers still copy then, and a restart of the third replica would stop appends for nothing.

**Tests.** `FullDisksTest`. Its first case fails without either half.

**Cost.** One small message to each peer every 0.3 s from a full node. Older releases ignore it, so their leaders go on until their followers have a sixteenth left. A single full follower still frees a partition's files only when the leader has deleted all that it holds: it can't apply a trim before the events in front of it, and held events may have been copied there.

**A fault of the test.** Its events had timestamps from long ago, so they expired at retention's first pass, some seconds in, and not after the minute that it waits. When another change shifted that pass, the disks had room again before the test looked for `disk-full`. The events now have the present time. Its waits, sizes, seed and assertions are unchanged.

# looms-3, looms-4: a range whose copy fails is sealed again, and every try stays on disk

**Found by** the tester of the migration (a model).

**How it shows.** With 25 Mbit/s between nodes, 1 MB of history that takes 105 MB sealed was not done after 220 s, and its tries took 2.5 GB (looms-3). With three short disks that were freed one after another, each filled with tries, and 0 of 48,000 events were sealed (looms-4). `migrate pause` and `resume` clear the tries.

**Cause.** If `RangeTransfer.spread` fails, `TaskRunner.seal` starts afresh under a new name. The old file is swept only once its range has a named one. An offer has a fixed 60 s, and ranges are cut by their compressed size.

**Fix.** Late work is kept, at each of three levels.

- `Deliveries` offers the same file again, and repeats its note, until the range has a file or there is a new round or policy. An offer joins the download under way. Deleting failed files would have cured only looms-4.
- `Downloads` keeps its draft when a source fails, and the next source goes on from there.
- `PeerParts` gives a request up only when its peer has fallen silent, for 5 s or three times as long as its last part took. Keeping the draft was not enough: on a thin link every part was over 5 s late, and still took its time on the wire.

A task that waits for ever brings troubles of its own, so:

| trouble | cure |
|---|---|
| It keeps a slot from other partitions. | After one failed offer it leaves its slot, and its node seals no more of that partition. |
| Its own file may be the damaged one. | It is read back each minute. |
| Its node may be the one that can't send, and under a limit nobody repeats a held range. | Under a limit it gives up its claim, and goes on offering. |
| A new leader gives it out again. | The node ignores a task that it has. |
| A full disk that only takes copies raised no alarm. | It raises `migration-stalled`. |

An idle replica still repeats a range that only waits for its copies, since one thin link would otherwise hold up the end. So a range has at most one try for each replica, and the losers' downloads stop once it has a file.

**A lead, fixed with it.** A store that only renewed a hung task counted as asking for work, and so kept its front out.

**Tests.** `ScarcityTest` has a case for most rows, and seeds with thin and distant links, limits, and disks that are freed in turn. Of its first four seeds, three failed before. 150 pass. On real processes, the first case now ends in 73 s with three files, and the second 2 s after two disks have room.

**Cost.** A download from peers that have all fallen silent keeps its draft for up to two minutes. The tries that 0.6.0 left go when their range has a file, or at a pause.

# When plaintext is scrubbed

**Problem.** Destroying a key does nothing to plaintext history, and the slowest consumer can keep
that alive for weeks. These options were compared by reasoning.

| option | cost |
|---|---|
| Wait for retirement | An erasure takes as long as the slowest consumer. |
| Index events by person, and rewrite only their files | The index is a new copy of who is where, and 200,000 erasures touch every file anyway. |
| The leader scrubs, and ships the result | Replicas cut their files at different places, and one that is down needs its own pass regardless. |
| Each disk rewrites all its own plaintext, and reports the ledger position that it reached | A full pass on each replica, however few people were erased. |

**Choice.** The last, which later learnt to [skip files](#skipping-files). A full pass costs each replica about what the backfill's own reading and
compressing cost once, so passes are rationed: one waits for a running backfill, and for 8 s after
it in case retirement follows, and rests three times its own length.

**What failed.** The scrubber first went by the controller's record of how clean its disk was. In
simulation, a node that came back on an old image of its disk kept an erased person's values for
good, since the record said that there was nothing to do. It now goes by the positions in the files
themselves, and lowers the record to match.

That was not enough. The whole-system simulation had such a node lead a partition while its scrub
was waiting for the backfill, and send the plaintext to a new replica. So the controller also keeps
a *floor*: the furthest position that every disk has reached. A disk below it scrubs at once.

## Skipping files

One erasure rewrote every plaintext byte, and a trickle of them did so for as long as a cutover lasted. Each file now has a Bloom filter of key ids.

| option | result |
|---|---|
| The backfill makes the filters | Not built. One replica seals a range, replicas cut their files differently, and every migration would pay. |
| Keep them in memory | Not built. They grow with the history. |
| The first scrub makes them from the ids that it looks up, and saves them | Chosen. Former ids and damaged events are covered, since the filter has whatever the scrub itself asks about. |

A filter names its file's id, the policy's version and the release, so a repair, an amendment or an upgrade voids it. A skipped file's stamp is raised in a small file beside it.

Three people were erased in turn from 2 million events of a million people, in 8 partitions and 286 MB over three nodes. The first had no events. Times are the log nodes' processor seconds, on shared cores.

| build | first | second | third | MB rewritten |
|---|---|---|---|---|
| 0.1.0, in two runs | 5.1, 6.0 | 3.2, 3.0 | 3.5, 3.4 | 286 each time |
| Read before every rewrite | 7.9 | 1.9 | 5.0 | 0, 38, 136 |
| Rewrite at once on a hit | 10.9 | 1.9 | 3.5 | 0, 38, 145 |
| The same, with two words for each id in place of seven bits apart | 6.3 | 1.3 | 2.7 | 0, 21, 158 |

We guessed that making a filter would cost nothing beside the scan. With seven scattered bits the first pass took up to twice as long.
The third person was in half of this short history's files. A storm of erasures still touches every file, and gains nothing.

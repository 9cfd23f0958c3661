# When plaintext is scrubbed

**Problem.** Destroying a key does nothing to plaintext history, and the slowest consumer can keep
that alive for weeks. These options were compared by reasoning.

| option | cost |
|---|---|
| Wait for retirement | An erasure takes as long as the slowest consumer. |
| Index events by person, and rewrite only their files | The index is a new copy of who is where, and 200,000 erasures touch every file anyway. |
| The leader scrubs, and ships the result | Replicas cut their files at different places, and one that is down needs its own pass regardless. |
| Each disk rewrites all its own plaintext, and reports the ledger position that it reached | A full pass on each replica, however few people were erased. |

**Choice.** The last. One pass costs each replica about what the backfill's own reading and
compressing cost once, so passes are rationed: one waits for a running backfill, and for 8 s after
it in case retirement follows, and rests three times its own length.

**What failed.** The scrubber first went by the controller's record of how clean its disk was. In
simulation, a node that came back on an old image of its disk kept an erased person's values for
good, since the record said that there was nothing to do. It now goes by the positions in the files
themselves, and lowers the record to match.

That was not enough. The whole-system simulation had such a node lead a partition while its scrub
was waiting for the backfill, and send the plaintext to a new replica. So the controller also keeps
a *floor*: the furthest position that every disk has reached. A disk below it scrubs at once.

# What an append waits for

## The problem

At `machine` size, appends took 160 ms at the median and 570 at p99, with a quarter of the cores idle. The aims were 60 and 300. An append that names a new person waits for three syncs in turn, and we first looked for one to drop.
We found no way that the [earlier](one-commit-for-a-new-person.md) [pages](recording-new-keys.md) had not ruled out. Keys made ahead must still be bound to a person, and the binding is the commit. Only [promised keys](tallies.md#options) remain, which are a second log of keys.

So we timed everything around those three.

## A log's next file

A log's file ends at 32 MiB, and the append that begins the next can't use the journal. It waited for **five syncs in turn:** the old file, the new one, their folder, the old one's index, and the folder again.
All replicas reach that entry together, so no majority is spared. Evenly loaded partitions even reach it in the same second, and each holds up its producer's whole connection.

Now the first three run side by side, and the index is saved after the acknowledgement. An opening already made a missing index again.

## Tallies that were given up

A round of tallies that took 0.4 s sent the node's records through the ledger for 4 s. On two cores, one such stall was followed by three seconds in which a record took 236 to 618 ms, against 50 before and 70 after.
Calls now stay open after a round is given up, and a late quorum ends the rest. The limit is also six usual rounds, up to 2 s, or keepers that are always slow would cost each record both waits.
Silent keepers cost what they did. `TallyClientTest` has all three cases. [An earlier try](two-cores-in-0.6.0.md#what-was-tried) only lengthened the limit, which one stall among quick rounds still passes.

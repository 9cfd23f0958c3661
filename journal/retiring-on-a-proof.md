# Retiring on a proof from each shard

## Problem

Before deleting plaintext, 0.1.0 asked the shards about every person in every range. The prototype timed that at 418 ns for each, and on `rack` retirement took 14 to 17 s in which nothing was sealed.
It grew with history, and each sealer wrote a file of key ids for it. It was also weaker than it looked. It asked the keyring that a replica already held, and outside a recovery it took any key of a
person's for the one that had sealed their events.

## Options

| option | |
|---|---|
| Compare each table's row count with the count at the audit | Rejected. A table that loses its last rows grows again with other keys. |
| Take a hash chain from each leader after each audit | Rejected. The audit's keys may have come from a cache, or from a replica, of a history that has since been lost. |
| Have each question carry the last chain seen, for the shard to check | Rejected. A replica that is merely behind can't tell, and every look-up would pay. |
| Stamp each answer with its table's length and chain, and a random name for that copy of the table | Chosen. One copy only grows, so a node keeps one mark for each, which covers whatever it has cached. |

Only the last was built. The marks are the auditor's, not the sealer's: the audit opens every envelope, so it knows that those very keys are the right ones. A partition merges its ranges' marks, and asks each shard once.

The prototype's pass over a shard took 63 ns a row, or 349 with a real unwrap. A wrapped key has no tag, so an unwrap that succeeds shows nothing by itself. The pass therefore compares the fresh keyring's node above each slot
with the one in use, which says that the leaves are equal without hashing down to them. It also works the chain out again from the rows, and checks that the index finds each one. In `KeysSpeed`, on a loaded machine, that took 202 to 218 ns a
row in three runs, with the keyring's loading. At 15 million people in 12 shards that would be 0.3 s on each leader, which is an extrapolation.

The keepers puncture some time after a tombstone, and not at all while one of three zones is down. So a key lingers if the leader's own keyring reaches it, or if the fresh one does though it claims to be past that tombstone.

When a node loses track, because a replica on it was replaced or its cache was wiped during an audit, that range has no marks, and is checked the old way after the same pass. Its ids come from the range, and the files of ids are gone.

## What went wrong

- When a proof failed, the first version fell back on the old check, which would pass a table that had regrown with another key for the same person. Such ranges are now opened again, with the cache emptied.
- That opening then hung in two planted faults. Outside a recovery an envelope that doesn't open is an error, so the task was tried for ever. And a shard waits for the tombstone of a punctured slot, which for a lost key never comes. Existence is now checked first.

`KeyProofTest` plants a punctured slot, two regrown tables and a lingering row. With the pass made to report nothing, five of its eight cases fail. Two of the others are the old check's to catch, and one has no fault.

# The erasure topic is a sealed stream whose people are days

## Problem

Consumers need the erased person's real id to purge their own copies. The ledger has only hashes, and a lasting list of erased ids would itself be personal data.

## Options

| option | fault |
|---|---|
| Publish the hash | Consumers would need the hash key, and to hash every id that they hold. |
| A plaintext topic with short retention | Ids outlive retention in backups and on lost disks. |
| Let the node that took the request append the ids | A crash between the tombstone and the append loses the notice. |
| Serve a virtual topic from the ledger | A second fetch path, with its own grants and failure modes. |
| Commit the ids, encrypted, with the tombstones, and copy them to a sealed stream | Chosen. |

None of the others was built.

## How it works

Each id is owned by its day, as if the day were a person, and the ledger's copy is under a secret of that day. Expiry erases the day and destroys the secret, so it
reaches every replica and backup by the same means as any erasure.

An event's offset is its tombstone's position less one, and is written by a compare-and-set on the log's end. A new leader needs no cursor, nothing is
written twice, and a consumer's committed offset is directly the last position that it has purged.

The price is that accepting an erasure needs the master key to be open, for the day's secret, and that an offline consumer has seven days.

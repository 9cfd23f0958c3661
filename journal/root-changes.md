# How a root is replaced

## Problem

The old root must be destroyed for an erasure to count, and the new one must not be lost, or everyone is. Both have to hold when any
keeper crashes at any step.

## Options

| where the root lives | a keeper that is down during an erasure | |
|---|---|---|
| In the ledger's Raft log | Keeps the old root, as do snapshots and backups | Rejected |
| Whole, in a file on each keeper | Keeps the old root, so every erasure waits for every keeper | Rejected |
| As Shamir shares, two of four | Keeps one useless share | Chosen |

These were compared by reasoning; none but the last was built.

## Choices

- **The leader tells keepers what is committed; they don't wait to apply it.** A committed root is a fact whoever states it. This reaches a keeper that has left
  the Raft group, and needs no second path for a slow follower. The floor is stored with the shares, so a late share is refused even after a restart.
- **A keeper is a node and a disk.** A node that returns empty would otherwise confirm the destruction of a share that still sits on its old disk. A
  new disk starts a new *era*, and old eras count until enough of their own disks confirm. Changing eras uses up a generation, so no candidate spans two.
- **Keepers never call out.** Shards ask for tombstones and report slots, and the controller reports that no plaintext is left. Having the keepers call the
  shards looked simpler at first, but they would then need the addresses of every restored cluster.
- **Reported slots aren't logged.** A new leader starts from the committed root, and shards repeat themselves.
- **A slow keeper skips generations.** One deposit is in flight to each, and it fetches the pages that it missed.

## What changed on the way

- A new leader first announced the committed root at once. After the loss of two keepers in the middle of a change, that could destroy the only root that the
  survivors can open. It now announces a root only after opening it.
- We expected two emptied keepers of four to need `keeper recover`. A test showed the ledger electing a leader by itself, because an election that every voter
  joins is safe. The command is needed only while the lost machines stay away.

## Evidence

In simulation, all keepers lose power at each of 24 disk operations of a change. A seeded test adds crashes, pauses, cuts, lost and repeated messages and clock drift, with
four keepers and with six. At each `key-destroyed` it checks that no set of disks derives the key and that no valid lease lacks the tombstone, and at intervals that any one zone
could be lost. It passed 400 seeds (`-Dkeeper.seeds=400`), and it catches two planted faults: slots that aren't punctured, and a holder's clock at a fifth of the rate.

We then broke the code on purpose in seven ways. Two went unnoticed at first: a seed left in a parent page, because the thief derived leaves just as the product does, and a
lease counted from its grant. The thief now uses every seed that it can read, and each of the seven fails a test, as does a reused page key.

A test that replaced every keeper and then cut the power found that the ledger needed all of the new ones to restart, because disks were vouched for only by the
founding keepers. The present keepers now do that.

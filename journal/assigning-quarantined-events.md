# Saying whose a quarantined event is

## Problem

In 45 million untidy events, 10,407 were quarantined. They held every erasure at `key-destroyed`, and the operator's only choices were to destroy them all unseen or to migrate
the stream again. She needs to keep the few that matter, and range files and log segments are immutable.

## Options

Only the last was built; the others were rejected by reasoning.

| option | fault |
|---|---|
| Note the owner in the metadata, and destroy the quarantine key when any owner is erased | One erasure destroys everyone else's events. |
| A key for each quarantined event, erased along with its owner | A live event has no offset yet when it is sealed, and every erasure would need a second look-up. |
| Append the event again, under its owner's key | Consumers get it twice, out of order. |
| Redo its range | Possible only before retirement, and not for live events. |
| Keep the resealed event in the metadata, and substitute it on read | A node with stale metadata would serve it as erased after `quarantine destroy`. |
| **Keep it in the partition's replicated state, and substitute it on read** | Memory and snapshots grow, so there is a limit of 16 MiB a partition. |

## Choice

The substitution is made where stored batches are read, below consumers, backups, retention and later migrations, so none of them knows about it. The owners stay in the state
after a later migration has made the substitute needless, because the policy still can't attribute the event.

## Wrong guess

We first meant to keep only the resealed bytes. `person export` and a second migration both attribute the opened event afresh, so the first missed it and the second would have put it back in quarantine,
readable after its owner's key was destroyed.

# An import vouches for the source's history and for each group's position

## Problem

Release 0.1.0 trusted two things that it had not checked. Each was reproduced against a real Kafka, in `ImportFaultsTest`.

- A source was put back to an earlier image and grew again while the cluster was stopped. The import read on from its own end, and `promote` succeeded with 50 stale events.
- A pass that copies groups' positions could fail, and the consumer was then given whatever was here. One denied group made every group's copy fail. A group that already had members here never got a
  position at all, since Kafka's coordinator refuses an outsider's commit, and that refusal was dropped.

## The source's history

| option | verdict |
|---|---|
| Seek with the last leader epoch, and let the client validate it | Not enough alone. A source restored from an image can use an epoch twice, and the client ignores metadata older than the epoch that it was given. |
| Keep a digest of the last event | It would put something derived from personal data into the metadata. |
| Compare everything again after each restart | It costs as much as the import. It is done once, for partitions that 0.1.0 compared. |
| Keep the last compared event's offset, epoch and timestamp, and read that event back | Chosen. If compaction has removed it, the client's validation decides. |

Only the last option was built; the others were ruled out by reasoning. The check runs when a copier starts, at promotion, and after the comparison has read events that follow a silence.
That last one comes after the read, so the source can't change between the check and its use.

It can't see a truncation whose every trace the source has since trimmed, because Kafka forgets those epochs too.

## Positions

0.1.0 refreshed positions before a consumer joined, because afterwards they could not be written. A join doesn't reliably say which topics will be read, and says nothing for a group that is here already.
So the wait moved to `OffsetFetch`, which names them, and the copy is committed in the name of one of the group's members. Answering from the source without storing the answer was considered. It would leave an
idle partition with no position once the source is gone.

The group is asked for by name, since a source lists only the groups that the import may describe.

After promotion the source is expected to go away. Making every group wait for it would stop new groups until the write-off, so only those that still had members there at promotion do.

## Append time

Kafka's format has one append time for a batch, while our pages join many appends. Storing a type with each event would change the stored form and the hot path. Instead the stream has the flag, and the Kafka
listener stamps batches as they come and splits them by time as they go. Other streams pay nothing for it.

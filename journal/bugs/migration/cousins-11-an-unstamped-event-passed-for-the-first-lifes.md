# cousins-11, cousins-8, nieces-3, cousins-7: an event with no stamp passed for the first life's

**Found by** the testers of returning customers and of earlier leads (models).

**How it showed.**

- cousins-11: a migration sealed a returned customer's new invoice under the `tax` key that her earlier life kept. It went on that life's date.
- cousins-8: her hold did not stop the deletion of a stream that was migrated after her return, and had only her clear id.
- nieces-3: `quarantine assign` destroyed her invoice once her second life was erased in part.
- cousins-7: she could be readmitted beside an import whose source was written off. Her next event stopped it for good.

**Cause.** Only an append stamps an event with its people's lives. Every other event names first lives, and each guard had its own narrow test for that, or none.

**Fix.** `Life.laterKeys` says which keys of later lives an id may stand for, through purposes too.

- `Losses` counts any new key of a life that had ended, kept or not. An event with no date, or one in seconds, may be from any time, unless its append gave it to that life already.
- `HeldEvents` asks it with no timestamp, since keeping too much is safe. It needs a lease, or a lagging node would miss the readmission.
- `QuarantinedEvents` refuses while a later life has any key. It asks after opening the event, which takes a lease.
- `UnstampedStreams` asks whether a sealed stream is still a mirror.

Dating lives by timestamps in the backfill was not tried: a future date would bring an ended life's values back.

**What 0.6.0 stored** under an earlier life's kept key can't be told from that life's own invoices with a future date, and can't be moved. The changelog says to hold them until they are sent again.

**Tests.** `UnstampedEventsTest`.

**Cost.** A hold on a later life also keeps the earlier lives' events, whose values are gone. While anyone is held, retention and compaction need the node's lease.

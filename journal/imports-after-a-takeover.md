# What an import may bring back after a takeover

A takeover restores what a backup has, and an import copies the rest again from its source. That knows nothing of what the lost cluster had done to those events since. A tester showed [two ways](bugs/import/ledgers-3-an-emptied-import-is-not-empty.md) in which that served an erased person.

**Refusing to copy again** was the simplest cure. But the source is then the only copy, and a new stream would get the same events with even less memory of them. So each thing that the lost cluster knew is carried over.

| what it knew | options | choice |
|---|---|---|
| The stream has no personal data | Doubt it only if the `purges` row says that something had been deleted; always doubt it; believe only a rule | A rule, and no such row. The row alone is not enough, since it ends with its cluster and older releases wrote none. Always doubting would hold up erasures for each of an estate's ruled topics. |
| Assignments | Note every stream's in the ledger; take them from the old metadata | The metadata, which 0.6.0 saved with the keepers too. Notes would exist only from the upgrade on, and for ever. A load already seals under the owners of an assigned offset. |
| A destroyed quarantine key | Seal the copy under that key; withhold the next | Withhold. Nothing says how far the import had got at the destruction, so the dead key could take events that had lived. |
| The days of anonymous events | Go by each event's timestamp; record where each day began; use the day of the promotion | The promotion's. Timestamps are the producers', and a backdated event would lose its values at once. A record of days would grow with partitions times days. This bound is late, never early, as a backfill's is. |
| Trims | Copy from the trim on | Not carried, as for any stream that is restored. The classification above covers what they hid. |

# heaths-3, cousins-4 and cousins-10: a search was sure of what it could not know

**Found by** two testers (models): of files as people save them, and of returning customers.

| id | how it showed | cause | fix |
|---|---|---|---|
| heaths-3 | A customer of today was swept, since her producer stamps in seconds. | Only a negative timestamp was no date. | One before 1973 is none. It also makes a link with a limit `outside`. |
| cousins-4 | Her event of today was assigned out of quarantine after the search, and she was swept. | Later looks read only new offsets. | They also read again from the first answer that had an unattributed or lost event, and count the gaps afresh. |
| cousins-10 | A device that had changed hands was sure beside an import, and its new owner's events were destroyed. | Only imports that declare links were heeded, but any stream can show `outside`. | Any import leaves every link `unchecked`. |

**Weighed.** For cousins-4, a count of assignments in the mark would miss added schemas and recovered keys, and no sound count is stored. Lowering `again_from` on the leader would have lost the log's end, from which [the glance](owned-7-a-look-for-each-part.md) reads, and would not work through a node of 0.6.0.

**Tests.** `SearchModelTest`, and in `PeopleFolderTest`: `aTimestampInSecondsIsNoDate`, `anEventThatIsAssignedAfterTheSearchCounts` and `anyImportLeavesLinksUnchecked`.

**Cost.** While a partition has such an event, each full look reads on from it, which may be the whole partition.

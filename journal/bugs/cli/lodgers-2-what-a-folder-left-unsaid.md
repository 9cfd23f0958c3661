# lodgers-2, heaths-8 and heaths-7: what a folder left unsaid, or said unsafely

**Found by** two testers (models): of a year at a privacy desk, and of files as people save them.

| id | how it showed | cause | fix |
|---|---|---|---|
| lodgers-2 | `erase --people` dropped a held person without a word, if the others were kept in part or ran out of time. | The held were named after the erasure, which threw first. | They are counted before the question, and named in every ending. |
| heaths-8 | A spreadsheet had rounded an id, and no command said that it matched nobody. | The warning was left out for all of a folder's ids, since a linked one needs no events. | `person find`, `hold add` and `erase` name the listed ones. |
| heaths-7 | The id `a;=6*7;b` was a formula where cells end at semicolons. | Only a cell's start was guarded. | A semicolon is escaped. Ids such as `MAR1` are guarded from becoming dates, and messages escape linked ids. |

**Weighed.** heaths-8 could be a `?`. But a sweep's list is full of people whose events have expired, and `--doubts skip` would then leave their keys.

**Tests.** `ErasureInPartsTest.theHeldAreNamedBeforeTheQuestionAndInAnyEnding`, `PeopleFolderTest.theListedIdsThatNoEventNamesAreTold`, `PeopleFileTest.noSeparatorMakesAFormulaOrADateOfAnId`, and in `WholePeopleTest`: `aHoldOnOneIdKeepsAllOfHers` and `twoFoldersOfOneMatterEachHoldASharedId`.

**Cost.** One more look-up of the listed ids.

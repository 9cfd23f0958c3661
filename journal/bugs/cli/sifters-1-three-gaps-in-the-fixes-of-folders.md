# sifters-1, sifters-2, sifters-3 and sifters-4: gaps in the fixes of exports and folders

**Found by** the tester of those fixes (a model), on real processes.

| id | how it showed | cause | fix |
|---|---|---|---|
| sifters-1 | An export began again whenever any sealed stream was deleted, and so never ended beside a job that made and deleted topics. | The fix of nieces-9 wanted every earlier mark to be there still. | Only the marks of streams that are still there are compared. |
| sifters-2 | One link that was stamped in seconds made a device's earlier owner a sure `yes`, and she was erased. | The link's time stretched the span back to 1970. The fix of heaths-3 asked only whether the device's own events had dates. | A span that begins at no date covers nothing. |
| sifters-3 | A release freed the held devices of someone whose own row said `no`. | Since the fix of lodgers-8, rows can go for want of room, and only ids with rows were spared. | While such a person has ids that were not followed, every held id with no row stays held. |
| sifters-4 | Once a folder of 0.6.0 had been held again, its release lifted a hold that it shared with another. | A missing own reference was the sign of such a folder, and holding again made one. | `holds.json` names the matters that this release began. |

**Tests.** `ExportFolderTest.butNothingIsReadAgainForAStreamThatIsDeletedMeanwhile`, and in `PeopleFolderTest` `aLinkThatIsStampedInSecondsCoversNoEarlierOwner`, `evenOnceThatFolderHasBeenHeldAgain` and `soItDoesForHeldIdsThatHaveLostTheirRowsForWantOfRoom`.

**Cost.** sifters-3's rule may leave another person's rowless ids held too, until the `no` is lifted or they are released by id.

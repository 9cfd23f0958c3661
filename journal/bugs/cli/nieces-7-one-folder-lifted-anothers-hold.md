# nieces-7: one folder's release lifted another's hold

**Found by** a tester of earlier leads (a model).

**How it showed.** Two folders of one matter shared a device. The first was released, and the device's waiting erasure ran.

**Cause.** The ledger has one hold for an id and a reference, and each folder took it for its own. A release also took ids that the folder would hold now and never had.

**Fix.** An id that the matter holds already gets a second hold, under a reference that only this folder has. A release lifts just what its folder placed, and then forgets it.

**Weighed.** Refusing the second folder would leave its people unheld. Naming the id is only a warning. Asking at the release whether a rival is held misses links that came after the search, and holds that were placed by hand.

**Tests.** `PeopleFolderTest.anIdThatTwoFoldersHoldForOneMatterIsFreeOnlyAfterBothReleases`, and `WholePeopleTest.twoFoldersOfOneMatterEachHoldASharedId`.

**Cost.** One more question for each 20,000 ids, and a row in `hold list`. Nothing shows that 0.6.0 held an id twice. So the release of its holds leaves an id while the matter holds a known rival, and the changelog has a step for the rest. Two folders that are held in the same instant can still both take an id for their own, and a hold by hand after a folder's is the same hold.

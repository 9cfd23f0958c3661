# buckets-7: dead controllers still witnessed the keepers' disks

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** Before `keeper adopt`, with one keeper down, a clean restart of another stopped appends until `node vouch`.

**Cause.** Three of its six witnesses were the old cluster's controllers. A keeper also needed that controller to end a doubt about its disk, so a doubt lasted until the adoption.

**Fix.** A keeper that an heir has greeted is witnessed by the other keepers alone, as an adopted one is. It stores that fact. A keeper whose ledger has caught up trusts its disk without the controller, since it hosts nothing else.

**Test.** `TakenOverKeepersTest.oneRestartsWhileAnotherIsDown` and `theDoubtAboutADiskEndsOnceItHasCaughtUp`.

**Cost.** One small file, `taken-over`.

# operations-9: keepers' alarms were not shown until they were adopted

**Found by** the reviewer of operations (a model).

**How it showed.** After a takeover, a stopped keeper and expiring certificates gave "No alarms".

**Cause.** Keepers report to their own controller, which was gone.

**Fix.** They give their alarms with the roll of [registry-1](../cluster/registry-1-borrowed-keepers.md), and the borrower raises them. `node-unfit` is left out, since a keeper without its controller always has that.

**Test.** `BorrowedKeepersTest.itShowsTheirAlarms`.

**Cost.** Drills show them too. Nothing reminds an operator to adopt the keepers.

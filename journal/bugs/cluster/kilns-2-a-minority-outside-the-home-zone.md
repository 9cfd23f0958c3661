# kilns-2: a minority of clocks outside the largest zone expired events

**Found by** the tester of the core (a model), on real processes.

**How it showed.** Six nodes were in the home zone, and five in three others. With those five 100 days ahead, a stream that keeps 90 days lost events that were a minute old.

**Cause.** [The fix of wards-1](wards-1-one-zone-decided-the-time.md) drops seats of the largest zone, and then takes a majority of those left: five of nine.

**Fix.** A smaller panel's vote is joined with one of all nodes. Deleting goes by the earlier, and dating by the later.

**A wrong guess.** That alone stops all expiry while the largest zone is down or wrong, which the same promise forbids. The two cases look alike from one reading: six against five. What tells them apart is which side jumped. So while the votes differ, or the second can't be had, the last time that they agreed runs on, and picks between them.

**Test.** `AgreedTimeTest.norDoTheFewNodesOutsideAZoneThatHasMost`.

**Cost.** Such a cluster's nodes also ask for hearsay. A node that restarts while the largest zone is down deletes nothing until that returns. If the others are wrong then too, it dates by them.

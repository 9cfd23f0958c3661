# ends-10: requests that one release freed all got the latest one's date

**Found by** the tester of purposes and receipts (a model).

**How it showed.** Two held people asked at different times. After one release, the first was kept until the second's date.

**Cause.** A release made one run for each asker, dated by its last request.

**Fix.** If anything is kept, it makes a run for each time of asking, the earliest first. That reorders tombstones, so only commands with 0.5.0's mark do it.

**Test.** `KeptDatesTest.requestsThatOneReleaseFreesEachCountFromTheirOwnDay`.

**Cost.** Such requests get a receipt each. Dates that 0.4.0 stored can't be mended, since the times of asking are gone.

# shifts-1: two starved nodes took each other's audits

**Found by** a simulated test, whose timing an unrelated change had shifted; a model traced it.

**How it showed.** A backfill stood at 5,500 of 6,000 events for over 100 s, beside an idle node.

**Cause.** A node lent its cores once it had nothing left to seal, however slow it was. Work moves to a lender only once.

**Fix.** A node whose own latest work was slow doesn't lend on that ground.

**Test.** `FinishedNodesTest.anErasureDuringItsAuditDoesNotSendTheRangeBack`, unchanged.

**Cost.** A node that was briefly slow lends nothing until it has done a range quickly.

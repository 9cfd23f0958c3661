# clients-10: a refused request was partly written at the marker

**Found by** the tester of stock clients (a model).

**How it showed.** At `migrate writers`, one batch of a request was stored and another got `INVALID_RECORD`.

**Cause.** A batch that met the marker was prepared again alone, after the others had been offered.

**Fix.** It gets 19 in place of a final error, so the retry is checked whole.

**Test.** `ProducerAnswersTest.aRequestThatMeetsTheMarkerIsNeverBothWrittenAndRefusedForGood`.

**Cost.** Nothing that was measured.

**Failed try.** The first test put the other batch on a partition that the node did not lead, and so showed nothing.

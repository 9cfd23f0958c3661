# looms-2: a reply outlived its route

**Found by** the tester of the main job (a model).

**How it showed.** A `sealed` consumer that had stopped in mid-reply got 5,080 more open values 20 s after its cutover had returned.

**Cause.** A half-written reply was withdrawn only if its route had become a refusal.

**Fix.** One test, for cohorts too, compares the route that it was made under with the present one (`PartitionAnswer.mayGoOnUnder`). The rest is withdrawn if the consumer now gets the stored form, or another generation's, or has lost the `quarantine` grant. An open consumer's cutover interrupts nothing.

**Test.** `CohortTest.soDoesAChangeToTheStoredFormWhetherOrNotTheAnswerIsShared`.

**Cost.** Such a consumer reconnects once.

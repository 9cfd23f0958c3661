# ends-5: the receipt of someone wholly erased said that a purpose was kept

**Found by** the tester of purposes and receipts (a model).

**How it showed.** After `erase 1 2`, where only 1 had invoices, a repeat for 2 got a receipt that kept `tax`.

**Cause.** A keep spans a list, and a repeat's story took every keep whose span had one of its positions.

**Fix.** `Sequels.at` says what was kept of one id. `erasure show`, lists, receipts and waits all fold it over their people. Nothing stored changes, so a receipt that is issued again is right.

**Test.** `ListsOfPeopleTest.aRepeatKeepsOnlyWhatIsKeptOfItsOwnPeople`, and its seeded comparison of lists with the same people asked for singly.

**Cost.** None.

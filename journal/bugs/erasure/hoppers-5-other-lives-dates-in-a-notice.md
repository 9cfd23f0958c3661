# hoppers-5, nieces-11: a notice had the dates of other lives and other people

**Found by** the testers of connectors and of earlier leads (models).

**How it showed.** A returned customer's notice had `tax` twice under `kept`. So had everyone else on her list.

**Cause.** A run's story has the keeps of its people's earlier lives. `Publisher` gave each person all of those whose purpose outlived them.

**Fix.** A `Sequel` says which positions it spans. A notice has each purpose once, with the date that was last set for that person. An earlier life's counts only if the present one keeps nothing, since a consumer that heard of no date would purge invoices that must stay.

**Test.** `ErasureTopicTest.aNoticeHasOneDateForAPurposeAndThatIsItsOwnPersons`.

**Cost.** One more look-up for each batch of notices that keeps something. Notices that are published stay as they are.

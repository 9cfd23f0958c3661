# estate-10: a refused deletion advised a command that does not exist

**Found by** a tester who moved a Kafka estate (a model), on real processes.

**How it showed.** Under a hold, `stream delete` advised "`shredlog stream` with `--override-holds`".

**Cause.** Deletions and trims share the check, and its one message named neither.

**Fix.** Each gives the check its own command.

**Test.** `AmendedHoldsTest.itStillTakesThoseOfPeopleWhoAreNotHeld`.

**Cost.** None.

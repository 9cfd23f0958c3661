# trails-7: a keeper that was being replaced lost its name

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** While it still led, the status called it by its number, as in "node 101 leads".

**Cause.** Names were looked up only among the keepers that are to stay.

**Fix.** They are looked up among all nodes, for old shares too.

**Test.** `RootChangeTest.aLeaderThatIsBeingReplacedKeepsItsName`.

**Cost.** None.

# proofs-4: an override on a drill outlasted a later hold

**Found by** the tester of the designs' leads (a model).

**How it showed.** `stream alter --override-holds` was run on a drill, and a hold was then placed on the real cluster. After the takeover, retention deleted the held person's 10 events.

**Cause.** An override lasts until the `HoldStamp` changes, and no real hold changes a drill's.

**Fix.** A drill refuses the option, and the fence deletes any override that an earlier release stored.

**Test.** `SuccessionTest.aDrillOverridesNoHoldsAndAnEarlierReleasesOverrideEnds`.

**Cost.** None.

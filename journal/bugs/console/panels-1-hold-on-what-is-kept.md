# panels-1: a hold on someone erased in part wasn't shown

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** The page said that tax was kept until a past time, and named no hold.

**Cause.** It looked at holds only before an erasure was accepted.

**Fix.** It asks for them in any state. For one person, `erasure/show` also says what an ended keep waits for.

**Test.** `ConsolePurposesTest.aHoldOnWhatIsKeptIsNamed`.

**Cost.** None.

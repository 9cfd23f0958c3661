# core-8: without the controller, the first event that needed the quarantine key stopped its producer

**Found by** a tester of the core (a model).

**How it showed.** With the controller down, a guest's order and the nine ordinary ones behind it waited until it was back.

**Cause.** The quarantine key must be listed as a copy before its first use, and only the controller keeps that list. The same held after each `quarantine destroy` and each write-off.

**Fix.** If the controller has not listed it within a second, the node notes the copy in the ledger (`NotedCopies`). The controller moves such notes into its list every 2 s, and always before it calls anyone erased.

Listing the key ahead of its use was rejected: an unused key would hold every erasure up, or would need a second change, through the controller, when it is first used.

**Test.** `AbsentRolesTest.theFirstEventThatNamesNobodyNeedsNoControllerAndStillHoldsErasuresUp`.

**Cost.** That append waits a second. Each round of erasures reads the ledger's notes once more. It works from the switch to 0.3.0.

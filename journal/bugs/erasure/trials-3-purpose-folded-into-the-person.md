# trials-3: withdrawing a purpose that was being folded into the person destroyed her own values

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** A migration gave `$.email` from `marketing` to the person. `erase --purpose marketing` meanwhile took the address out of history.

**Cause.** `PurposeMoves` skipped a later entity with no purposes, and noted no move to the own key.

**Fix.** See [ends-2](ends-2-amended-values-lost-their-keep.md). The own key counts like a purpose.

**Test.** `MovingValuesTest.aPurposeIsNotWithdrawnWhileItIsFoldedIntoThePerson`.

**Cost.** None beyond that of ends-2.

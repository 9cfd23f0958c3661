# proofs-15: a refused alteration advised deleting the stream

**Found by** the tester of the designs' leads (a model).

**How it showed.** Under a hold, `stream alter --retain-for` on a plaintext stream said to run `stream delete` with `--override-holds`.

**Cause.** It asked the deletion's guard, which named its own command.

**Fix.** The guard is told which of the two asks.

**Test.** `CompactedHoldsTest.aRefusedAlterationNamesItsOwnCommandWhichThenWorks`.

**Cost.** None.

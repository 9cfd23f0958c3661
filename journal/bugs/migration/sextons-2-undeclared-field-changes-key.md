# sextons-2: a migration destroys undeclared fields of held or kept people

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** A policy with just `tax` gains an entry for the person, and someone is erased in part. Their undeclared `vat` becomes null.

**Cause.** The search listed the losses that it refused, and guessed from a value's keys whether it was undeclared. It missed a field whose key changed between the person and a purpose.

**Fix.** `KeyChanges` says whether the new policy declares each value, and `Losses` lists what it allows. A readable value may get a key that has gone only if it turns out to be an erased stranger's, or if the policy declares it for that key and no hold or keep is against that.

**Test.** `PolicyPairsTest` migrates between seeded policies among holds, withdrawals, damaged events and undeclared fields. It also checks that each refusal was needed, and has a way on. Without the fix 13 of its 40 seeds lost values, as did its three fixed cases.

**Cost.** Such a migration is refused until the field is declared.

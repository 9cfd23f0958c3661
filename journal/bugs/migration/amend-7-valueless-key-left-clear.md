# amend-7: an added entity made valueless records' keys personal, and live ones stayed clear

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** An entity with `id: key` was added in a migration. An earlier live record with no value kept its clear key, after `erased`.

**Cause.** [runbook-2's fix](../sealing/runbook-2-amendment-exposed-key.md) let a clear key become undeclared where no rule names a person, so as not to refuse a common amendment.

**Fix.** That is now a change of owner like any other. The refusal on a sealed stream says that listing `no_value` keeps the key clear.

**Test.** `AmendmentTest.aLiveKeyThatIsNoLongerClearHoldsErasuresUp`.

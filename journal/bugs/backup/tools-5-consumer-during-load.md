# tools-5: a consumer that connected during a takeover skipped events

**Found by** the tester of the operator's tools (a model).

**How it showed.** A consumer started while the events were loading. It was told that its group had no offset and that the partition ended early, began there, and committed over the restored offset.

**Cause.** Only fetches were held back. Groups' requests and look-ups of offsets were answered from the half-loaded state.

**Fix.** They get errors that clients retry, from the new cluster's start until the load is complete. A member may still leave its group. A plain rerun of a restore no longer resets a drill's commits.

**Test.** `DrillTest.aRestoreThatIsCutShortServesNothingAndCannotSkipWhatItBegan`, and the acceptance test `RestoreTest` for the groups.

**Cost.** None.

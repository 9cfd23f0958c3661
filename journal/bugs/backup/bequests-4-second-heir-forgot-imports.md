# bequests-4: a takeover forgot imports if an earlier one had died before its last edit

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator, with a stand-in for the imports.

**How it showed.** A takeover failed in its last edit, and its nodes were lost. The next takeover inherited no import's job.

**Cause.** The ledger calls a cluster an heir just before that edit, which is the one that inherits the imports. The next takeover read that heir's metadata.

**Fix.** Imports, and the secrets that they name, are inherited from the last cluster that is no longer being restored. One that still is can have changed neither.

**Test.** `SuccessionTest.importsOutliveAnHeirThatDiedJustBeforeItsLastEdit`.

**Cost.** None.

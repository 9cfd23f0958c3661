# connectors-5: promotion did not wait for an emptied partition's start

**Found by** the tester of connectors and imports (a model).

**How it showed.** The source's partition was empty at offset 100, and was promoted while the keepers were frozen. New events got offsets from 0, and a group at 100 skipped them.

**Cause.** Promotion went by how far the comparison had got, which begins at the source's start. Nothing asked whether the log had got there.

**Fix.** Promotion needs each leader's own end to equal the source's, and refuses if a leader is silent. `import-status` never counts more as compared than the log has.

**Test.** `ImportFaultsTest.anEmptiedPartitionIsNotPromotedBeforeItsLogStartsWhereTheSourcesDoes`.

**Cost.** None.

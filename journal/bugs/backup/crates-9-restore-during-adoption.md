# crates-9: between `keeper adopt` and the keepers' restart, a restore from images undid migrations

**Found by** the tester of backups and takeovers (a model).

**How it showed.** After the restore, a migrated stream was plaintext again, someone who was `key-destroyed` was served, and new events were stored in the clear.

**Cause.** The controller stopped giving the keepers its metadata once they were listed as members. Until their restart they still follow the old cluster.

**Fix.** It goes on until each keeper says that it has been adopted, or is removed.

**Test.** `RestoredTogetherTest.soTheyDoWhileAdoptedKeepersAreYetToBeRestarted`.

**Cost.** In a cluster that has adopted its keepers, each new leader of the controller asks each of them once.

# operations-1: after a restore, the keepers deleted the ledger

**Found by** the reviewer of operations (a model).

**How it showed.** The log node was restored from an image older than the keepers' replacement. The present keepers took its placement of the ledger, and deleted their replicas. They now offer their image, and [delete the ledger only on its own word](tools-9-foreign-controller.md).

**Cause, fix and cost** are those of [known-1](known-1-restored-controller.md).

**Test.** `MetadataTest.aKeeperDeletesItsLedgerOnlyOnceTheLedgerHasRemovedIt`, and `RestoredControllerTest`.

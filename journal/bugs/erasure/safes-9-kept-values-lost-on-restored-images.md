# safes-9: an erasure on restored images destroyed kept values

**Found by** the tester of backups and takeovers (a model).

**How it showed.** The log nodes were put back to images from before the migration that gave invoices to `tax`. An erasure before the recovery destroyed an invoice.

**Cause.** The metadata said that the migration was over, and the node's own image knew of no purpose.

**Fix.** See [ends-2](ends-2-amended-values-lost-their-keep.md). A disk that comes back with a retired generation reopens all of its stream's moves. The ledger says whether there are purposes, and the guard then reads metadata that the keepers have confirmed.

**Test.** `MovingValuesTest.soAreImagesFromTwoMigrationsAgoThatArePutBack`.

**Cost.** Such erasures are refused while that disk is listed, even if other replicas have the new generation.

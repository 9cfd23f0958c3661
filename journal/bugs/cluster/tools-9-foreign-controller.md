# tools-9: keepers followed another cluster's metadata, and deleted the ledger

**Found by** the tester of the operator's tools (a model).

**How it showed.** A takeover ran on the lost nodes' ports, with their ids. The keepers, not yet adopted, took its controller for their own. Its image placed no ledger, so all four deleted theirs.

**Cause.** Calls to the controller named no cluster, and a ledger replica was deleted on the metadata's word alone.

**Fix.** Every call for metadata names the caller's cluster, and the controller and its relays refuse another's. A keeper deletes its ledger only once the ledger's leader confirms that its removal is committed (`LedgerExit`).

**Tests.** `MetadataTest.keepersTakeNothingFromAnotherClusterWhoseNodesHaveTheirControllersIds` and `aKeeperDeletesItsLedgerOnlyOnceTheLedgerHasRemovedIt`.

**Cost.** An optional field in four calls, and one new call. A keeper that is replaced while an older release leads the ledger keeps its replica until that leader is upgraded.

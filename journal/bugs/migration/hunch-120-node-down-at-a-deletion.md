# hunch-120: deleting a stream with guessed keys while a node was down let erasures finish

**Found by** the fixer of shelves-1 (a model), by reading. A test then showed it.

**How it showed.** The person became `erased`, while the stopped node's disk had her name under a stranger's key.

**Cause.** One copy stood for such events on every disk, and went with the stream. No disk was asked.

**Fix.** If a stream is listed for guessed keys, misplaced values or a search that has not ended, its deletion lists each disk that has held it, in the same commit. A disk leaves the list once it has deleted the files, as for a plaintext stream. A copy that waits in the ledger because the controller was away is listed first.

**Test.** `BinaryKeysTest.aNodeThatIsDownAtTheDeletionHoldsErasuresUntilItHasDeletedThem`.

**Cost.** A lost disk that held such a stream needs a write-off.

# vaults-1: deleting a stream in its first migration let erasures finish while a stopped node had it

**Found by** the tester of the operator's tools (a model), on real processes. The fix of [hunch-154](hunch-154-amended-copy-of-a-deleted-stream.md) caused it.

**How it showed.** An amendment made a record key personal after `writers`, so its person's erasure waited. A node was stopped, and the stream was deleted. She became `erased`, while that node's disk had her address in the clear.

**Cause.** The deletion lists each disk, but left a row that was there already as it was. In a first migration every disk has one, which says how far its history is scrubbed, and nothing of the sealed events.

**Fix.** Such a deletion marks each of the stream's disks, lost ones too, as clean of nobody. A scrub that reports after the deletion is no longer believed.

**Test.** `AmendedBackupsTest.aNodeThatIsDownAtTheDeletionHoldsErasuresThoughItHadScrubbedItsHistory`.

**Cost.** None.

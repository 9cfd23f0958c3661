# gales-1: large metadata and one replaced disk stopped the cluster

**Found by** the tester of size and slow links (a model), in two runs of two.

**How it showed.** 2,200 client ids each fetched once from 100 streams, which made 133 MiB of metadata and no alarm. A node that was then started on an empty folder never got it, and 3,671 of 4,178 appends to an unrelated stream failed on the two sound nodes.

**Cause.** A whole image went in one message. The receiver dropped the connection at 128 MiB and asked again, and each try had a controller or a keeper encode all of it on a loop.
Six kinds of call carried a whole image, and so did the command by which a recovered controller restarts, which may have 64 MiB. The last 1,000 changes went in one reply too, whatever their size.

**Fix.** One rule: an image of over 2 MiB is named in a message, and moved in pieces of that size on the workers (`ImageTransfer`).

- A node fetches one image at a time, however many peers offer one.
- A sender pushes the pieces where the receiver may not know its address: to a node on an empty folder, and to a keeper that is not adopted.
- A restart is proposed piece by piece, and shows only with the last.
- Changes are kept for others up to 16 MiB.
- Undeclared consumers are recorded only within a budget, with the alarm `metadata-large` at three quarters.
- A reply that is too large is refused by its sender, so the connection and its other calls live on.

**Not taken.** The report proposed one encoded copy, as Raft's snapshots have. An image is an immutable tree, so a lender can cut any piece from it, and needs no second 133 MiB on a keeper's heap.
Staging a restart's pieces as ordinary rows was unsafe: a leader that failed between two would leave an image with new versions under the old lineage.

**Tests.** `LargeMetadataTest` has a replaced disk, a lender that fails, a controller that has gone back, a recovery of 65 MiB, a takeover, the budget and the reply. All seven fail with the pieces, the limits and the refusal turned off, and the recovery then never ends.

The tester's script now has the alarm, and the cluster is healthy 17 s after the replacement, with no append failed.

**Cost.** A round trip for each 2 MiB. Until the switch to 0.6.0, images still go whole. A takeover still commits what it inherits in one command.

**The takeover's part is still open,** and no test shows it. Proposed: send its rows by `ImageTransfer` too.

# storage-9: a disk that was ever restored could not found a partition while another node was down (also promises-4)

**Found by** the reviewer of storage, and by the checker of promises (both models).

**How it showed.** One node was restored from an image, and the cluster became healthy. Later another node was down, and a stream was made. Its partition had no leader, and neither vouching nor recovery helped.

**Cause.** A founder with no trace of its group was `unproven` on any disk that had ever been rolled back, since that disk might have forgotten the group. That held for ever, even for groups founded long afterwards.

**Fix.** Such a node records its disk's era in `disk-eras`, and a new partition's placement copies its founders' eras. A founder is sound if its disk is still in that era. Every rollback draws a new one, so a missing or stale record errs only towards waiting.

**Not chosen.** A note on the disk that it has reopened every group that it might have forgotten. That rests on the metadata being whole at that moment, which it may not be after all log nodes were restored together.

**Tests.** `RestoredFounderTest`.

**Cost.** A new table, and a new field in placements, both only where a disk was restored. Older releases ignore them, and behave as before. A stream that is made before the restored node has started again is still founded in its old era, and needs the other two.

# founders-1: after every machine but one keeper has started without its mount, no group has a leader

**Found by** the tester of the fixes to disks and foundings (a model).

**How it shows.** Three log nodes and three keepers start on empty folders, and the fourth keeper on its own, 18 s later. The mounts are then mended one at a time. In 2 runs of 2 nothing was served until `node vouch --all`, and a controller stayed `replica-contradicted`. No event was lost. 0.6.0 went on by itself in one run, so a fix since has brought it.

**Cause.** The empty keepers have no metadata, so the controllers begin a second log in a plain term. When the real keeper comes, `Controller.goOnFrom` takes the real metadata and its founding, but stays in that log. The two logs then have the same terms and indexes, and pass [the check of foundings](../../one-founding.md).

**The bug is still open.** Two such logs might also come to differ unnoticed, which nobody has tried.

**Test.** `testing/bugs/raft/founders-1.py` is expected to fail.

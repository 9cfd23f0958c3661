# charters-6: on btrfs, a node whose disk fills stops

**Found by** the tester of the code against outside programs (a model).

**How it shows.** It exits with "The disk lacks the room that it set aside", and again when it is started on the full disk. On ext4 it ran through eight fillings.

**Cause.** `WriteBehind` takes a successful `fallocate` for a promise that later writes fit. A file system that copies on write doesn't keep it.

**The bug is still open.** Proposed: trust a reservation only on ext4 and XFS, and have `Replay` skip bytes that already match. Merely catching the error would discard acknowledged events.

**Test.** `testing/bugs/raft/charters-6.py` is expected to fail. It needs `btrfs-progs` and a loop device.

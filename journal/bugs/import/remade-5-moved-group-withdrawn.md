# remade-5: a group that had moved lost its position when its old group was deleted

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** A kafkajs consumer moved to a quiet import, and so committed nothing. Its group at the source was tidied away, and after a restart it missed five events.

**Cause.** The fix of [feeds-9](feeds-9-deleted-position-stays.md) withdrew the position of any group that had not committed here.

**Fix.** A group that joins for the stream is recorded, and keeps its position. Newer commits at the source are still copied. Recording it at OffsetFetch was rejected, since tools ask that too.

**Test.** `ImportFaultsTest.aGroupThatHasJoinedHereKeepsItsPositionWhenTheSourceForgetsIt`.

**Cost.** A new table. The record needs the controller, and is tried again only at the next join. A consumer that assigns its own partitions is not recorded, and is safe only once it has committed.

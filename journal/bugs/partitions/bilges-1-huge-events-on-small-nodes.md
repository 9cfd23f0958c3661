# bilges-1: one producer of events near the limit stopped small nodes

**Found by** the tester of the bounds on memory (a model).

**How it showed.** 45 MB events in lz4, sent to a sealed stream with one open reader, ran nodes of 1,024 MB out of heap. Nodes of 2,048 MB bore them.

**Cause.** An empty room admits one item of any size, so one such event was sealed while another was opened. A heap dump held nine arrays of 42 to 54 MiB, in a heap of 512.

**Fix.** A request that is too large for the room for sealing takes its turn with the readers of large events (`LargeEvents.sealAlone`). Both also hold fewer copies:

- `SodiumGcm` works on spans of over 64 KiB where they lie.
- An array of 16 MiB or more grows by an eighth, not a half, and has slack for the bytes that follow a large value.
- Sealing drops the decoded events before it encodes, and the writer's scratch space after.
- Opening drops the stored batch before it decrypts, and the sealed events before it encodes.

**Test.** `LargeEventsTest.aRequestThatOutweighsTheRoomForSealing…` and `GcmTest.longSpansAreNotCopiedAndGiveTheSameBytes`. On real nodes all 24 events were then stored and read, with a peak of 878 MB resident.

**Cost.** On a node of 1,024 MB, a request of over 4 MiB, or one that decompresses very far, can wait for a read of a large event. From 1,536 MB on, only one that outgrows 48 MiB of room does.

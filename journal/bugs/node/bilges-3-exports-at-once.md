# bilges-3: several exports at once stopped small nodes

**Found by** the tester of the bounds on memory (a model).

**How it showed.** Three of `person export`, over events of 16 MB, ran two nodes of 1,024 MB out of heap. Nodes of 2,048 MB bore six.

**Cause.** The command asks for 64 partitions at once, and the node that relays the answers counted none.

**Fix.** `Bodies` takes room in `ADMIN_ANSWERS` before each search, and holds it until the answer is written. Counting each as the largest event would search one partition at a time. So a leader leaves a find of over 4 MiB out, and lists its one offset as a place still to search. Only such a place counts as the largest event. No message changes, and a caller that follows `next` needs no change.

**Test.** `BodiesTest.anExportHoldsRoomForItsAnswer` and `ErasureTest.aLargeEventIsExportedOnceAndOnlyFromAPlaceOfItsOwn`. On real nodes the three exports then ended in 21 s, with a peak of 824 MB resident.

**Cost.** A large find is read twice. One user's exports search 8 partitions at once for each 1,024 MB of the relaying node.

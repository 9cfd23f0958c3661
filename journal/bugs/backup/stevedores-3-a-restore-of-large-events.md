# stevedores-3: a restore of large events runs small nodes out of memory

**Found by** the tester of large answers (a model).

**How it shows.** A backup of 16 events of 45 MB was restored onto nodes of 1,024 MB. Two of three stopped in one run, and one in the other. The same bytes in events of 500 KB are restored, and so are large events on nodes of 4,096 MB.

**Cause,** by reading. `Bodies.read` admits any chunk as if it had at most 32 MiB, and holds the body, its decoded copy and the message to the leader. `PartitionCalls.load` decrypts and splits it before it takes any room, and a leader may get one from each relay at once.

**Fix.** The command keeps at most 16 MiB of large chunks under way, or one that is larger than that. Chunks of the usual size still go side by side.

**Weighed.** Taking room on each relay and leader would not bound what reaches one node from several relays, since a message is decoded before anything can wait. Only this command uses the route.

**Test.** `LargeChunkTest.aRestoreSendsLargeChunksInTurn`. The script that showed the bug passed on nodes of 1,024 MB.

**Cost.** Events of over 8 MiB are restored one at a time. The nodes still don't protect themselves from another caller of the route.

**That part is still open,** and no test shows it. Proposed: `Bodies` charges a chunk's true length, and a leader with no room refuses it for a retry.

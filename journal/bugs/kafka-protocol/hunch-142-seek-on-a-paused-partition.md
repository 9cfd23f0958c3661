# hunch-142: a kafkajs `seek(-1)` on a paused partition went to the end as it was at the join

**Found by** a review of the fix of [feeds-10](feeds-10-no-commit-before-first-event.md) (a model), from reading.

**How it showed.** A new filtered consumer paused as it joined, sought to the end 4 s later, and got an event from before the seek.

**Cause.** A seek commits -1, and so does the reset by which a group says where it begins. A paused partition had yet to make that reset, and its seek was taken for it.

**Fix.** Only a reset follows a fetch at the position that is out of range. Replicas note such fetches, and the coordinator asks them about a commit that comes over a second after that position was given (`NowhereFetches`). If one is silent, it counts as a reset, which skips nothing.

**Not taken.** Going by the time alone. A partition that is resumed without a seek would skip what came while it was paused.

**Test.** `StockClientsTest.oneThatIsHeldUpBeginsWhereItJoinedUnlessItSeeksToTheEnd`.

**Cost.** One new message between nodes, from release 0.3.0.

This fix was later replaced by [`--start`](relays-2-rebalance-before-first-commit.md).

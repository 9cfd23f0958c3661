# frames-1: a filtered kafkajs group's seek to the end sent it back to where it had joined

**Found by** the tester of the fixes to groups and imports (a model).

**How it showed.** Two groups shared a client id. One read ten events, the other started, and the first sought to the end. It got all ten again.

**Cause.** The fixes of [feeds-10](feeds-10-no-commit-before-first-event.md) and [hunch-142](hunch-142-seek-on-a-paused-partition.md) take a commit of -1 for a reset if a fetch that was out of range came before it. That fetch was known by its consumer's name, so another group's counted.

**Fix.** Each member is given a position of its own for each partition, drawn from 2^32, and a fetch is known by that.

**Not taken.** Forgetting where a member began once it has its position. That would leave the same mistake on a partition that is paused from the start.

**Test.** `StockClientsTest.aSeekToTheEndRepeatsNothingThoughANewGroupOfTheSameNameHasBegun`, with one group that has read and one that is paused.

**Cost.** None.

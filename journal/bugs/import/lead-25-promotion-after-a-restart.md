# lead-25: a promotion was refused soon after a restart

**Found by** a full run of the tests, once in three runs. `ImportFaultsTest` restarts every node, waits until an import has caught up, and promotes it. The answer was "Partition 0 has no leader here, or is behind its source". Nothing was promoted or lost.

**Cause,** from the code, since that run's logs were not kept. Promotion's last look asks every replica once for the ends of the partitions that it serves. The barrier before it waits up to 5 s for a leader, and that look waited for none. A partition has no serving leader for a moment whenever it changes hands, as many do after a restart. With hundreds of topics that is likely, and writes have stopped meanwhile.

**Options.** The barrier already hears each leader's next offset, so the last look could go. But that leader may not be serving yet, and its offset counts skips that it owes, so the check would be weaker.

**Fix.** The last look asks again for up to 5 s, only about the streams that lack an answer. So does a promotion without the source. It costs nothing when all answer.

**Test.** `ReachTest`. It covers the asking, and not the race on real processes, which `ImportFaultsTest` meets only by chance.

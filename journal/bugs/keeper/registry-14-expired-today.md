# registry-14: a clock that had been ahead stopped erasures for the day

**Found by** the reviewer of the key registry (a model).

**How it showed.** After the topic's leader was nine days ahead for 45 s, every erasure was refused until midnight.

**Cause.** It had destroyed today's secret, which each request needs.

**Fix.** One clock [no longer expires anything](../cluster/known-8-one-wrong-clock.md). If all were wrong, a request takes the next day whose secret lives.

**Test.** `ErasureTopicTest.erasuresGoOnOnceAClockThatWasAheadHasBeenSetRight` and `erasuresGoOnThoughEveryClockWasAheadAndHasExpiredToday`.

**Cost.** Those ids stay readable for a day or more longer.

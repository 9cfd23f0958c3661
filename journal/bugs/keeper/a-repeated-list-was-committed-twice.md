# A list that was sent again could be committed twice

**Found by** a model whose change to the search for other forms shifted the timing of `LongListJobTest.aPartOutwaitsStarvedKeepersAndIsCommittedOnce`. On 0.6.0 that test fails with 4 of 24 seeds.

**How it showed.** Keepers that had been starved applied four commands for three parts. The answer was right, but they did the work again.

**Cause.** A repeat joined the first only if that was still unapplied once leadership had been confirmed.

**Fix.** It joins a list that was unapplied when the repeat came. The confirmation shows that this keeper led at that moment, so nobody had been told of a later command.

**Test.** The same, which then passed with all 24 seeds.

# hunch-190: `stream promote --source-lost` guessed where a partition with no leader ended

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** Two of five nodes were down, and the promotion went through. When they were back and the source had been given 7 more events, `source-written` counted 45. Whoever sent those again would store 38 twice.

**Cause.** That promotion ignored its barrier's answer, and took how far a silent partition had been compared for where it ended.

**Fix.** It is refused, as any other promotion is, unless every partition's leader has committed its last load and said where it ends.

**Test.** `LeaderlessPromotionTest.aLostSourceIsGivenUpOnlyWhereEachLogEnds`.

**Cost.** The stream's other partitions take no appends until that one has a leader again, or is recovered.

# migration-5: masking twice took a living person's values

**Found by** the reviewer of migrations (a model).

**How it showed.** An event had an object at the first place for the buyer's id, and ada at the second. After the seller's erasure, the backfill dropped her name.

**Cause.** The scrub blanked the object, which was everyone's. The next scan took that place for an erased id, which outranked hers. Also, an outranked id could leave its former id behind, so that the keys differed after a scrub.

**Fix.** At a place that every policy of the stream has left clear, what was erased was no id, so any id that is there outranks it. Former ids are kept only for those who are named.

**Tests.** `IdsAndOwnersTest.maskingTwiceTakesNoMoreThanMaskingOnce` and `anOutrankedIdLeavesNoTraceInTheKeys`.

**Cost.** None. Values that were already dropped are gone.

# clients-2: one pattern filled the heap of every coordinator in turn

**Found by** the tester of stock clients (a model).

**How it showed.** `((a{1000}){1000}){1000}` stopped the cluster.

**Cause.** The coordinator's library writes out every counted repeat.

**Fix.** `Patterns` bounds the size from above without parsing, and a costly one gets `INVALID_REGULAR_EXPRESSION`.

**Test.** `CoordinatorInputTest` and `ListenerEdgesTest`.

**Cost.** Nothing that was measured.

**Rejected.** Multiplying all counts would refuse a pattern with two UUIDs.

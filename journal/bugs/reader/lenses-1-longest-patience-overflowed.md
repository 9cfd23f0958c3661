# lenses-1: the largest `shredlog.patience.ms` failed every sealed record

**Found by** the tester of clients and connectors (a model), as a lead.

**How it showed.** Each call threw `ArithmeticException`.

**Cause.** The patience was converted to nanoseconds.

**Fix.** The time that has passed is compared with it as a `Duration`.

**Test.** `SealedReaderTest.theLongestPatienceWorks`.

**Cost.** None.

# sextons-6: after an erasure, the library marks a copy that has another key wrongly (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** With one person, the copy has no `shredlog-erased`. With two, that lists its whole key.

**Cause.** `ForwardedSeals.derived` needs an envelope that opens, and opens it with a null key.

**Fix.** None has been tried.

**Test.** `testing/bugs/reader/sextons-6.py`.

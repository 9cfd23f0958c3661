# sextons-3: a Streams job that keeps its old state folder gets unmarked nulls (open)

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it shows.** After `dsl.store.format=HEADERS` is set, a living person's name is null in each join.

**Cause.** The store seems to serve old entries with empty headers, and `StateStores` goes by its class.

**Fix.** None has been tried.

**Test.** `testing/bugs/reader/sextons-3.py`.

# tellers-3: small appends that each cover many partitions run their leader out of heap (open)

**Found by** the tester of the fixes to transactions and tables (a model).

**How it shows.** [strains-3](../kafka-protocol/strains-3-small-appends.md)'s load, with a tiny event for each of 120 partitions in every request, stops a node of 1,024 MB in 3 s.

**Cause.** By reading, `RequestMemory` adds a flat amount for a request, and `EntryRoom` counts only payloads. Each batch's own objects are uncounted, also in a connection's first request. No fix has been tried.

**Test.** `testing/bugs/partitions/tellers-3.py`.

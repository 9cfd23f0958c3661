# heaps-3: long lists of erasures that are repeated stop appends on starved cores (open)

**Found by** the tester of recorded histories (a model), who saw it once. The fixer of memory (a model) repeated it in two runs of two.

**How it shows.** With two purposes and a migration, two lists of 100,000 are each sent again after every 504. With seven servers on two cores, neither was answered in 120 s, nodes could not renew their leases, and appends stopped for 15 and 13 s. In the second run one list ended, and appends stopped for 30 s. On four cores both lists ended within 57 s, and the longest gap was 2 s.

**Cause.** By reading, with no trace. `LedgerClient` and the caller both repeat a list whose answer is late, and `LedgerRpcHandler.submit` checks and proposes each copy whole. Leases are renewed on the same loop, as [gates-3](gates-3-long-list-of-held-people.md) says, so they wait behind the copies.

No fix has been tried, for lack of time. A repeat could join the copy that is under way, and the leader could take one long list at a time. Renewing on another loop is unsafe, since a renewal reads the ledger's end.

**Test.** `testing/bugs/keeper/heaps-3.py`.

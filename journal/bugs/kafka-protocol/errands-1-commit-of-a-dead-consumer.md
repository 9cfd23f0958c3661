# errands-1: a dead consumer's commit replaced a later one

**Found by** the tester of the fix for [ledger-1](../node/ledger-1-release-read-late.md) (a model).

**How it showed.** A consumer that picked its own partitions committed during a cut of its network, and was killed. Its kernel delivered the commit after its successor's, and the group read 20 events again.

**Cause, fix, test and cost** are those of [errands-2](errands-2-request-ahead-of-its-closing.md). A commit that ends a long silence is refused if there was a cut in it, or another commit for its partition.

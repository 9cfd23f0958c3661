# rescue-16: the search after an upgrade missed a renamed Avro person

**Found by** the tester of the operator's tools (a model). It has the cause of [rescue-2](rescue-2-finding-missed-by-search.md), which tells how it showed, the fix, the tests and the cost.

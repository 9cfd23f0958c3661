# sextons-3: a Streams job that kept its old state folder got unmarked nulls

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** After `dsl.store.format=HEADERS` was set, a living person's name was null in each join.

**Cause.** Streams converts the old store in place, and gives its entries empty headers. `StateStores` went only by the store's class.

**Fix.** When a store gives a value with no headers, the deserializer looks in the job's state folder. If RocksDB's options there list a column family for each format, it throws, and says to delete the folder. It also leaves a file in that store, since a refused read still moves its entry, and Streams drops the old family once that is empty.

| tried or weighed | verdict |
|---|---|
| Leave a header on each opened record, and refuse stored nulls that have none | Built. It passed its unit tests and stopped a sound job on real processes: Streams 4.4's `KTableSource` stores live updates with new, empty headers. |
| Take the folder from the thread's settings | Real processes showed that only the global thread has them. |
| Ask the cluster whether the value looks sealed | A row whose personal fields really are null has the same bytes. |

**Test.** `SealedReaderTest.soIsOneThatWasFilledBeforeItKeptThemUntilItsFolderIsDeleted`.

**Cost.** A walk of the folder for each thread, and a read of the options of each store of the old format for each such value. It depends on Streams' names for its column families, and takes the folder from its thread by reflection. A store that had no timestamps either has no family of its own, so its conversion isn't seen (scribes-1).

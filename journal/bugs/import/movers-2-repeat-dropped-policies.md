# movers-2: a repeat without `--policies` copied held-back topics in plaintext

**Found by** the tester of imports and logins (a model).

**How it showed.** The command was run again for a new address. A held-back topic and a later one became plaintext streams.

**Cause.** Each command replaced the earlier order.

**Fix.** `Orders` folds all of a job's commands, instead of taking the latest. Only a topic's name alone lifts `--policies` or `--keep-all`. A repeat also keeps the policies that topics are waiting with.

**Test.** `OrdersTest`, and `RepeatedImportTest.topicsThatAreHeldBackOrLeftOutStaySo`.

**What failed.** At first, any order with one name lifted the options. The test showed that narrowing an order for a second login could make one by accident. Now the order records it.

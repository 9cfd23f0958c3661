# ferries-3: a `!` in a later run left nothing out

**Found by** the tester of moves from Kafka (a model).

**How it showed.** After `'*'` and then `'*' '!hr.*'`, a new `hr.salaries` was copied in plaintext.

**Cause.** The job fell back on the older order.

**Fix.** `Orders` folds all of a job's commands, instead of taking the latest. A `!` stands until a later pattern is as narrow.

**Test.** `OrdersTest`, and `RepeatedImportTest.topicsThatAreHeldBackOrLeftOutStaySo`.

Letting only an exact name lift it would have kept a second team from importing `'pay.*'` after `'*' '!pay.*'`.

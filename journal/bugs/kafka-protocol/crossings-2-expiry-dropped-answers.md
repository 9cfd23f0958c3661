# crossings-2: a token's expiry dropped the answers to earlier appends

**Found by** the fixer of imports and logins (a model), from a tester's lead. That tester had once seen librdkafka, without idempotence, store 10,000 events as 10,036.

**How it showed.** An append that was refused as it began closed the connection before the one ahead of it was answered.

**Cause.** `Connection` closed at once for a refusal that was thrown, and in its turn only for one that came later.

**Fix.** Both wait their turn, and no request is read behind a refused one.

**Test.** `KafkaServerTest.aLoginThatLapsesEndsItsConnectionOnlyOnceEarlierAppendsAreAnswered`.

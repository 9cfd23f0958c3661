# registry-24: `erase` accepted nothing while a key shard was stopped

**Found by** the reviewer of the key registry (a model).

**How it showed.** `erase --until accepted` and `erasure show` failed, though the API accepted the request.

**Cause.** Both asked the shards who has a key, and failed with them.

**Fix.** That may now be unknown. `erase` says that it could not look for other forms. If it waits for a later state, it looks again at the end, and fails if there are any.

**Test.** `ErasureTopicTest.erasuresAreAcceptedAndShownWhileNoKeyShardAnswers`.

**Cost.** `has_key` may be absent.

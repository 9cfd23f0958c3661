# hunch-123: a partition that a consumer never fetches is not watched for it

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** During a migration, events waited for a declared consumer on a partition that it had never fetched. No alarm was raised.

**Cause.** A leader judges a consumer by its position, which comes from its first fetch.

**Tried and undone.** Counting a declared consumer from the partition's start until it fetches. The test below passed, the alarm still stood after five minutes, and two other tests of `WatchTest` failed.

**Still open.** A leader hears nothing from a consumer that is stuck, and nothing from one that doesn't want its partition. So that try would raise a lasting alarm for each consumer that reads only some partitions on purpose, and for each member of a group that has a `client.id` of its own. Nothing declares which partitions a consumer wants, or ties it to a group.
No event is lost by it: the partition's offsets stay the same through the migration.

**Test.** `WatchTest.aPartitionThatADeclaredConsumerNeverFetchesIsReported` is expected to fail.

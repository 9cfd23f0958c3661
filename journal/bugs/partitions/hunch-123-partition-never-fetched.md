# hunch-123, screens-2: a partition that a consumer never fetched was not watched for it

**Found by** a tester (a model), by reading. The tester of the console (a model) then saw it.

**How it showed.** A consumer read all of a stream and stopped. The stream gained a partition with 5,000 events, and the console showed a green 0. In a migration no alarm was raised. A consumer that had never fetched had the same dashes as one that was caught up.

**Cause.** A leader judged a consumer by its position, which came from its first fetch there.

**Tried and undone.** Counting every declared consumer from the partition's start. It raised lasting alarms for consumers that had yet to be deployed, and would for those that read some partitions on purpose, and for each member of a group with a `client.id` of its own. The bug was then left open, as nothing declared which partitions a consumer wants, or tied it to a group.

**Fix.** Both now exist. The first leader that a consumer fetches from records a `Readership`, and from then on every leader expects it: at [its group's commit](estate-2-lag-ignored-commits.md), or else at the partition's start. `--some-partitions` turns that off. Undeclared consumers are treated alike, since one that stops is as stranded. The console names those that have never fetched.

Consumers that stand at one offset with the same types share one search of what waits, so many absent ones don't use up the reads.

**Tests.** `WatchTest.aPartitionThatADeclaredConsumerNeverFetchesIsReported`, whose consumer now fetches the other partition first, and `ConsoleLagTest.aNewPartitionWaitsForAStoppedConsumerAndOneThatNeverFetchedIsNamed`.

**Cost.** One metadata row for each consumer. One that reads some partitions on purpose has a false lag until it is declared so.

# apps-6: a purging consumer missed the first erasures, and confirmed them

**Found by** the tester of applications (a model).

**How it showed.** A librdkafka consumer that ran from before the first erasure heard only of the second. The first one's receipt listed it as confirmed.

**Cause.** The client found the topic after its first notice, and began at the end, as it does by default. A commit confirms every position before it.

**Fix.** A group with no commit on the erasure topic is told that it stands at the topic's start. Making the topic with the cluster would not have helped a group that joins later.

**Test.** `PrivacyOfficerTest.aConsumerLearnsWhomToPurgeAndItsCommitShowsInTheReceipt`, whose consumer now resets to `latest`.

**Cost.** A group's first look at its position there needs the topic's leader.

**Limit.** A commit is the consumer's word. One that seeks past notices, or reads ids that have expired, still confirms them.

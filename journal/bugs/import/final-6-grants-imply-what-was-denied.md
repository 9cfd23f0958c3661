# final-6: an imported grant allows what the source denied (open)

**Found by** the last reviewer (a model), by reading the mapping, and then with a real Kafka and a secure cluster.

**How it shows.** A user was allowed Read on a topic and a group. It was denied Describe and DescribeConfigs on the topic, and Delete on the group. After `--acls` it listed and read the topic, got its settings, and deleted the group.
Kafka's Metadata needs Describe, so a stock consumer should not have read that topic at the source. That side was not run.

Denials of Read, All and a topic's Delete came out right, also by prefix, from one host and for `User:*`. So did names with a `*`, and an allowance for one host.

**Cause.** `AclGrants` looks for a denial only of the operations that earn a grant, and not of all that the grant allows.

**Likely fix.** Give each meaning the operations that it implies, and leave it out if one is denied. It was found after the release's code was frozen.

**Test.** `AclGrantsTest.soDoesADenialOfWhatAGrantImplies` is expected to fail.

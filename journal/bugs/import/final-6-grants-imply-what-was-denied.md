# final-6: an imported grant allowed what the source denied

**Found by** the last reviewer of 0.4.0 (a model), by reading the mapping, and then with a real Kafka.

**How it showed.** A user was allowed Read on a topic and a group. It was denied Describe and DescribeConfigs on the topic, and Delete on the group. After `--acls` it listed and read the topic, got its settings, and deleted the group.

**Cause.** `AclGrants` looked for a denial only of the operations that earn a grant.

**Fix.** It looks for all that the grant allows, and for Describe, without which no client can use a topic, group or transactional id. A later run names each such grant that a user has already.

**Test.** `AclGrantsTest.soDoesADenialOfWhatAGrantImplies`.

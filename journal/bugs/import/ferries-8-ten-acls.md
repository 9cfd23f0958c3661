# ferries-8: `--acls` listed only ten ACLs for each reason

**Found by** the tester of moves from Kafka (a model).

**How it showed.** Of 15 ACLs for certificates' subjects, it named ten.

**Cause.** The list went through a helper that shortens refusals.

**Fix.** Each ACL has a line.

**Test.** `AclGrantsTest.everyAclThatIsLeftOutHasALine`.

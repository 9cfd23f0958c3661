# herons-4: a long client id breaks its group's description

**Found by** the tester of the bounds on requests (a model).

**How it shows.** A JoinGroup has 12,000 bytes of 0xFF as its client id. Until that member times out, every DescribeGroups that names its group has its connection closed.

**Cause.** `RequestDispatcher.decode` reads the header with no bound, and the id is too long when it is encoded again.

**Fix.** The client id is judged as every other string is, and its connection is closed.

**Test.** `MessagesTest.soIsAClientId`.

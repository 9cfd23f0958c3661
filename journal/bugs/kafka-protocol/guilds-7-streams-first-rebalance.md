# guilds-7: a new Streams job that is declared with `--start` stalls in its first rebalance

**Found by** the tester of clients and connectors (a model).

**How it shows.** With an optimised source table, the first row comes after 49 s, against 3 s without `--start`.

**Cause.** Streams' assignor asks for committed offsets while the group is forming. `GroupStarts.fill` answers only once it has stored a position. It did that in a member's name, and a forming group refuses its members' commits.

**Fix.** Kafka's coordinator takes a transaction's offsets in any state, and from no member. So first positions go in as those of a producer of the cluster's own, and the shard stores them as plain rows. Answering first and storing later would lose a `latest` position in a crash.

**Test.** `FilteredStartTest.aGroupThatIsFormingIsGivenItsStartAndKeepsItThroughARestart`.

**Cost.** One empty entry more in the shard's log for each start.

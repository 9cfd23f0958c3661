# guilds-7: a new Streams job that is declared with `--start` stalls in its first rebalance (open)

**Found by** the tester of clients and connectors (a model).

**How it shows.** With an optimised source table, the first row comes after 49 s, against 3 s without `--start`.

**Cause,** from reading. Streams' assignor asks for committed offsets while the group is forming. `GroupStarts.fill` answers only once it has stored a position, which a forming group refuses. No fix has been tried.

**Test.** `testing/bugs/kafka-protocol/guilds-7.py`.

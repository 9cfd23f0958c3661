# wards-1: one zone's clocks destroyed kept values and live events

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** In the manual's layout, zone a's three clocks of nine went two years back. An invoice that was to be kept for a year was gone in 15 s. With them 100 days ahead, retention took events that were a minute old.

**Cause.** A node went by the median of its clock and the next four ids', whatever their zones. For the first log node, three of those five were in its zone.

**Fix.** `ClockPanel` seats every node, up to 15, dealt round the zones so that none has half of the seats. A time counts only if a majority of the seats says so. Deleting goes by the latest time that a majority has reached, and a keep starts at the earliest that a majority has not passed.
A leader whose clock is far ahead now stamps append times by the agreed time too.

**Test.** `AgreedTimeTest`, of whose 16 cases 14 failed before. `AppendTimesTest.soItDoesIfItsClockIsAhead`.

**Cost.** A node makes up to 14 small calls every 5 s, where it made 4.

**Not taken.** One vote for each zone lets two wrong clocks of nine decide, once their zones' other nodes are down. Asking every node of a large cluster would connect all to all. So beyond 15 nodes, eight wrong clocks in two zones or more can mislead a node that has drawn them all.

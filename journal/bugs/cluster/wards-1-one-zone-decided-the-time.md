# wards-1: one zone's clocks destroyed kept values and live events

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** In the manual's layout, zone a's three clocks of nine went two years back. An invoice that was to be kept for a year was gone in 15 s. With them 100 days ahead, retention took events that were a minute old.

**Cause.** A node went by the median of its clock and the next four ids', whatever their zones. For the first log node, three of those five were in its zone.

**Fix.** `ClockPanel` seats every node, dealt round the zones so that none has half of the seats. A time counts only if a majority of the seats says so. Deleting goes by the latest time that a majority has reached, and a keep starts at the earliest that a majority has not passed.
A node calls only 14 others. In a larger cluster those also pass on what they have heard (`HeardClocks`), so every seat counts. A node that needs fresh readings at once, as when its own clock is far off, asks each seat itself.
A leader whose clock is far ahead now stamps append times by the agreed time too.

**Test.** `AgreedTimeTest`, of whose 16 cases 14 failed before. Its three cases with 21 and 39 nodes failed while a panel had at most 15 seats. `AppendTimesTest.soItDoesIfItsClockIsAhead`.

**Cost.** A node makes up to 14 small calls every 5 s, where it made 4. Above 15 nodes it makes 14 more, whose answers list every node. Until the switch to 0.5.0, a panel has at most 15 seats.

**Not taken.** One vote for each zone lets two wrong clocks of nine decide, once their zones' other nodes are down. Asking every node of a large cluster would connect all to all. A sample of 15 seats was the first fix, and let eight wrong clocks mislead a node that had drawn them all. Taking the newest hearsay alone would let one machine whose clocks had stood still put many seats back, so of two that disagree the later time stands.

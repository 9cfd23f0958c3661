# A split vote of clocks was remembered as agreed

**Found by** a model that was changing the logs' syncs, which gave `AgreedTimeTest.noOneZoneDecidesTheTime` another run. With or without that change, about half of 40 seeds failed. No release has the bug.

**How it showed.** One zone had most of the nodes, and its clocks were set back two years. Some nodes then took that for the time by which to delete, for as long as the clocks were wrong. Nothing expired early, and dates were right, but retention and expiry stood still there.

**Cause.** A node remembers the last vote of all nodes whose median agreed with its panel's, and later votes are widened to include it. While the news of the new times was arriving, a vote could have the right median and the wrong time as its earliest.

**Fix.** Only a vote whose two ends are within five minutes is remembered.

**Test.** `AgreedTimeTest.aLargeZoneWhoseClocksAreSetBackHoldsNoDeletionUp`, on eight seeds. The first test passed on all 40.

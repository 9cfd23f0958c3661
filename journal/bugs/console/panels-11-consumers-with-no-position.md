# panels-11: the console took a consumer with no position for one that keeps up

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** A consumer that had never fetched gave "0 of 1 are behind", with 1,000 events waiting. After a fail-over, idle consumers' rows said nothing of their lag. With keepers down, a panel named "Node 101".

**Cause.** Only a known lag counted as trouble. Positions outside groups are in a leader's memory. The page left out a node's number in just one of the refusals that have it.

**Fix.** Such a consumer counts as one that may be behind, and is named as having no fetch on record. No refusal shows a node's number.

**Test.** `ConsolePurposesTest.aConsumerThatNeverFetchedIsBehindIfEventsWait` and `aRefusalCallsNoNodeByItsNumber`.

**Cost.** A consumer that is declared and not yet started is counted too.

# connectors-6: no alarm when a producer made the deleted topic again

**Found by** the tester of connectors and imports (a model).

**How it showed.** 300 events were stranded in a new topic of the same name, with no `source-written`.

**Cause.** The watch only subtracted the final offsets from the ends.

**Fix.** It describes the topic, and counts every event of another topic id or of a further partition.

**Test.** `ImportFaultsTest.eventsInATopicThatWasMadeAgainAfterPromotionRaiseTheAlarm`.

**Cost.** One more request every 2 s.

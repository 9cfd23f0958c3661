# hunch-47: `stream promote --source-lost` lacked the position of a group that had members here

**Found by** the tester of clients and connectors (a model), by reading. A test then showed it.

**How it showed.** A group read another stream here, and the imported topic at the source. Its position was never copied, so with the source lost it would have begun again at the end or the start.

**Cause.** As [feeds-8](feeds-8-group-with-members-not-followed.md), whose fix began only at promotion.

**Fix.** The same rule holds from the start of the import. A group that has no position here yet is written at once.

**Test.** `ImportFaultsTest.aGroupThatHasMembersHereKeepsItsPositionWhenTheSourceIsLost`.

**Cost.** A group that has members on both sides when the source is lost can repeat two minutes' events.

# feeds-8: after promotion, a group with a member here was no longer followed

**Found by** the tester of clients and connectors (a model).

**How it showed.** The group read another stream here. It finished the imported topic at the source after promotion, and later resumed here from its position at promotion, 600 events back.

**Cause.** A write for a group with members counts as a member's heartbeat, so it was made only when asked for. Once the topic was deleted there was nothing left to ask.

**Fix.** After promotion such a group is written as soon as it has finished or left the source, and otherwise every two minutes. Writing on every pass would keep a dead member alive for as long as the group read at the source.

**Test.** `ImportFaultsTest.aGroupThatHasMembersHereIsStillFollowedAfterPromotion`.

**Cost.** A group whose topic is deleted under it, while it still reads there, can repeat two minutes' events.

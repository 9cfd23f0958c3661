# connectors-2: a group that moved after promotion skipped acknowledged events

**Found by** the tester of connectors and imports (a model).

**How it showed.** A forgotten producer wrote 30 events to the source, where the group read them. It then resumed here at 130, past 30 of ours.

**Cause.** Positions were copied as they were, though offsets past the promotion name other events.

**Fix.** `Import.positionHere` clamps them to the final offsets.

**Test.** `ImportFaultsTest.aPositionAmongEventsThatOnlyTheSourceHasSkipsNoneOfOurs`.

**Cost.** None.

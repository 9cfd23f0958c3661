# lenders-4: during a backfill, replicas that were doubled up in a zone weren't spread again

**Found by** the tester of the core (a model).

**How it showed.** A zone's only log node was away for 90 s and returned. The partitions kept two replicas in another zone, and had no leader once that one was lost.

**Cause.** Only evening restores zones, and a backfill turns evening off.

**Fix.** It now turns off only the moves that don't gain a zone.

**Test.** `RedundancyTest.aStreamThatIsKeptInPlaceStillRegainsItsZones`.

**Cost.** Those copies compete with the backfill.

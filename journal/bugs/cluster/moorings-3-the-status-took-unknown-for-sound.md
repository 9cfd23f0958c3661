# moorings-3, -4 and -5: the status took unknown for sound

**Found by** a tester (a model) who changed a cluster while it lost zones.

**How it showed.** `cluster status` said "Losing any one zone would stop nothing" while a returned zone was still empty (moorings-3), after a new keeper had died (moorings-4), and with no controller (moorings-5).

**Cause.** `ZoneLoss` was given placements and the nodes that were known to be down.

**Fix.** `Quorums` gives it each group's real voters that are up and in sync. A leader reports its voters while they differ from the placement, so a newcomer counts neither for nor against. A group with no leader counts as stopped, and a borrowed keeper that doesn't answer as down. Keys' destruction goes by the keepers that get shares. With no reports, nothing is said.

**Test.** In `ZonesTest`: `theStatusDoesNotCountOnAReplicaThatIsBehind`, `theStatusCountsNoShareOfAKeeperThatIsBeingReplaced`, `theStatusCountsTheVotersOfAMovingGroupAndNotItsNewcomer` and `withNoControllerTheStatusSaysNothingOfZones`.

**Cost.** An election, or a replica that is a moment behind, makes the line gloomier for a second.

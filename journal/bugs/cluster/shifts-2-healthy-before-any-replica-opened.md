# shifts-2: the cluster was `healthy` for a moment after a keeper started on an empty disk

**Found by** a simulated test, whose timing an unrelated change had shifted; a model traced it.

**How it showed.** The first status after that start said `healthy`.

**Cause.** The node counted the replicas that it lacks only once their kind was registered. Until then it said that it lacked none.

**Fix.** A node with no open replica lacks all that are placed on it.

**Test.** `MembersTest.aNodeThatHasYetToOpenAnyReplicaLacksThemAll`. `HealthyTest`, which found it, depends on timing, and later passed without the fix.

**Cost.** None.

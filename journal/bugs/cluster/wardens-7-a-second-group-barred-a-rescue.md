# wardens-7: an administrator who was also in another group could not bring the keepers back

**Found by** the tester of security (a model), on a running cluster.

**How it showed.** Half of the keepers were down, and every log node restarted. A person in the administrators' group got `cluster status`. One who was in the privacy officers' too was told that the node was out of touch.

**Cause and fix.** Until the keepers answer, only administrators are served, and that was asked of each of her groups. One is now enough. A known revocation from any of them still refuses her.

**Test.** `GrantLeaseTest.aPersonMayRescueByOneGroupOfAdministratorsWhateverHerOthers`.

**Cost.** None.

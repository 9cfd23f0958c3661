# couriers-8: a removed consumer came back in the lag and its alarm

**Found by** the tester of clients and connectors (a model).

**How it showed.** Its group raised `consumer-stalled` while another reader kept its own offsets.

**Cause.** ladders-1's fix took the group, which nobody claimed any more, for that reader's.

**Fix.** The removal records its groups as abandoned, until they are deleted. A consumer that commits in one claims it as before.

**Test.** `MembersLagTest.theGroupOfARemovedConsumerIsNotTakenForAnothers`.

**Cost.** A new table in the metadata.

# core-1: a paused leader wrote plaintext after `migrate writers`

**Found by** the tester of the core (a model).

**How it showed.** A leader was stopped for 2 s while its successor committed the marker. On waking it wrote a later append to its disk in the clear, though it never committed it.

**Cause.** Appends needed only the belief that the replica leads.

**Fix.** A leader without its lease takes no appends, but for its first 750 ms, in which it can have no successor. That holds for every stream, since the pause can span `readers` too.

**Test.** `FaultsTest.aLeaderWhoseSuccessorMayHaveCommittedTheMarkerWritesNoPlaintext`.

**Cost.** A leader that has not heard from a majority for 0.85 s refuses appends, retriably, where it used to hold them until it stepped down.

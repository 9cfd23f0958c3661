# admitted-4: a keep was dated by a time that its node had just doubted

**Found by** the fixer of [storm-30](../cluster/storm-30-silent-clocks-outvoted-the-rest.md), and shown on real processes by the tester of purposes (both models).

**How it showed.** Every clock was set 25 hours ahead, and the node with a request to erase heard nobody for 3 s. What was to be kept for a day went at once.

**Cause.** After asking in vain for 2 s, `AgreedTime.awaitKnown` fell back on its old readings.

**Fix.** It refuses, retriably. `Notices` takes the old time only if no purpose is kept, and otherwise asks for 6 s more. Without that wait, each request of the script was refused.

**Test.** `KeptPurposesTest.aNodeThatDoubtsTheTimeAndHearsNoMajorityDatesNothingThatIsKept`. The test of storm-30 had three clocks of seven set a date, which is now a case of this one. It has four instead.

**Cost.** Where a purpose is kept, such a node answers 503 until it hears a majority.

**Not taken.** The later of the two times would let one fast clock keep values for years too long.

# hunch-5: a witness that moved to another machine stopped reads for 5 s

**Found by** the tester of the fixes to late requests (a model), by reading. The simulator then showed it.

**How it showed.** A node lost power and came back with a steady clock that was far ahead. Each node that asked it the time took its own clock to have stood still.

**Cause.** Readings of two runs were compared, unless a connection had been refused between them.

**Fix.** A reading names its run, and one of a new run is a first reading.

**Test.** `PausedMachineTest.aWitnessThatComesBackWithAClockThatIsFarAheadMakesNobodyDoubt`.

**Cost.** Eight bytes in each answer.

# owned-16: some reads of the wrong stream would raise no alarm

**Found by** a model that read the manual and the code.

**How it shows.** By reading: a wrong-stream read isn't reported in the 10 to 20 s after a move, or from a cut-off node that restarts. Retirement skips the last 10 s of the live audit.

**Cause.** The nodes' records of reads are in memory, and the live audit runs every 10 s.

**The bug is still open.** Proposed: judge those reads late, and have retirement wait until the live audit has passed the end that it began with.

**Test.** None shows it. It takes a second bug, which sends the wrong stream.

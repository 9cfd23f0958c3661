# tools-2: a drill that was cut off from the keepers served an erased person

**Found by** the tester of the operator's tools (a model).

**How it showed.** A drill of a plaintext backup was cut off. The stream was migrated, and a person's key destroyed. The drill went on serving her name.

**Cause.** The drill's controller polled the ledger for new policies, and ignored a failure. So a drill was open unless it had heard otherwise.

**Fix.** Each node of a drill polls for itself. It serves only under a lease, and for 3 s from when it last asked and found no policy lacking. That is shorter than a lease. `drill-cut-off` is raised after 10 s.

**Test.** `DrillTest.aDrillThatCannotReachTheKeepersServesNothing`.

**Cost.** A drill stops with the keepers, even for streams with no policy. Each of its nodes reads the backups' notes twice a second.

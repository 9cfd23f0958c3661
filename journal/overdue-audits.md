# Not throttling an overdue audit

**Problem.** A mismatch must be found within 60 s. Sealing stops once the audit is 30 s behind, but the audit itself stayed throttled. By estimate, a range of 64 MB on a sixteenth of one core could miss the limit.

**Choice.** Once a range's file has waited on a replica for 30 s, that node asks for its audit beyond its throttled slots, and has one more core for each such audit in hand.
Lifting the whole throttle was the other option, not built: it would let other partitions' sealing slow the appends too. The extra core is in the shared pool, so tasks already in hand get some of it.

`OverdueAuditTest` shows a throttled node's limit rising. The simulator does not slow work to that limit, so the audit's time and the cost to appends have not been measured. Nothing changes while audits are under 30 s behind.

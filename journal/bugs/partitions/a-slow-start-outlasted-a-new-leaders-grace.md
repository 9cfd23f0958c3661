# A leader that started slowly wrote without a lease

**Found by** the tester of the log's files (a model), as a lead from reading, and shown in the simulator.

**How it showed.** A new leader may append for 0.75 s with no lease, since nobody can succeed it so soon. With its followers' answers 0.9 s late, it still wrote plaintext to its disk after that. A successor could by then have committed a migration's marker.

**Cause.** The time was counted from when the state machine heard that it led, which follows the first commit and the applying of the whole log.

**Fix.** It is counted from the election.

**Test.** `SlowStartTest`.

**Cost.** Such a leader holds its first appends until a heartbeat is answered.

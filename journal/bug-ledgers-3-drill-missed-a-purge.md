# ledgers-3: a drill went on serving a purged consumer, and receipts left it out

**Found by** a tester of receipts (a model), by reading, and then in the simulator.

**How it showed.** A consumer read on a drill, its store was wiped, and the operator ran `consumer purged`. It read there again within the minute. No receipt named it.

**Cause.** A node remembers for a minute whom it has [noted](bug-lead-20-served-before-it-was-recorded.md). The purge deleted the note, and nothing told the drill. The owner is safe, since its own rows name whoever it still serves.

**Fix.** Every 2 s, a drill's node that serves anyone reads the notes, and forgets those that are gone. Their next fetch notes them afresh.

**Not taken.** Noting every reader again every 2 s is a commit among the keepers for each of them. Noting once more after a reader's last fetch would undo a purge that was true.

**What is left.** A consumer whose last fetch on a drill is within about 2 s after the purge is not named. Nor is one that read only while its drill ran 0.3.0, unless that drill takes over: the drill's rows don't tell it from its backup's consumers, which may have been purged since.

**Test.** `SinceTheBackupTest`. **Cost.** One read of the ledger every 2 s from each such node.

What is left has an expected failure in `SinceTheBackupTest`, for the read just after a purge only.

# oath-1: `backup create` failed if the profile's first node had just been cut off

**Found by** the checker of the promises (a model), in a recorded history, and then with a script.

**How it showed.** The command said after 11 s that the ledger was not available, while the other nodes answered. It worked when it was started 8 s after the cut.

**Cause.** Its first call, which is there to report an absent cluster at once, is not repeated. The node still had its lease, so it was chosen, and its 503 ended the command.

**Still open.** No code was tried, since it was found too late for a fix to be tested. That call could fail only if no node answers.

**Test.** `testing/bugs/oath/oath-1.py` is expected to fail.

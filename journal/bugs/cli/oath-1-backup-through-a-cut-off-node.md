# oath-1, lead-15: `backup create` failed if the profile's first node had just been cut off

**Found by** the checker of the promises (a model), in a recorded history, and then with a script.

**How it showed.** The command said after 11 s that the ledger was not available, while the other nodes answered. It worked when it was started 8 s after the cut.

**Cause.** Its first call, which is there to report an absent cluster at once, is not repeated. The node still had its lease, so it was chosen, and its refusal ended the command.

`backup list`, `verify` and `revoke` (lead-15), and every other command that is not patient, could fail in the same way.

**Fix.** `AdminClient` went to the next node only on silence. It now also does on a 503, which says that nothing was done, so actions can go too. It asks at most three nodes, and after the first only those that hold a lease. A cut-off node loses its lease within seconds, so a whole zone's loss costs one more try.

**A wrong guess.** The first fix covered only the 503, as the report had it. Its test passed, and the finder's script still failed: a node whose calls go unanswered gives a 504. So a query goes on after that too. An action can't, since it may have been done, so `backup revoke` first finds a node with a query.

**Not taken.** Making those calls patient. It would mend four commands, and take a minute to report a cluster that is not running.

**Test.** `AdminClientTest.whatANodeThatWasJustCutOffHasNotDoneGoesToTheNext`, and the two after it.

**Cost.** When something that every node needs is away, such as the controller, a command takes up to three times as long to say so.

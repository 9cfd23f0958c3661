# promises-3: a node that was cut off stalled the clients that asked it

**Found by** the tester with a recorded history (a model).

**How it showed.** Five of 18 producers appended nothing.

**Cause.** The node answered that no partition had a leader, and clients go on asking the node that they are connected to.

**Fix.** A node that finds none of the leaders or coordinators asked for, and doesn't reach the controller within a second, hangs up.

**Test.** `ListenerEdgesTest.aNodeThatIsCutOffAndKnowsOfNoLeaderHangsUp`.

**Cost.** Nothing that was measured.

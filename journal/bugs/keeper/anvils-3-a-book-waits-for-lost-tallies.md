# anvils-3: after half of the keepers are lost, one damaged tally stops new keys

**Found by** the tester of replication, files and keys (a model).

**How it shows.** Two keepers were lost for good, and a third's `tally` was cut to nothing. After `keeper recover` and both replacements, none of 20 new people's events was acknowledged, and no alarm said why.

**Cause.** The old book must be read before it closes. `Reading.suffice` wants two scribes that kept their tallies, or an answer from all four. `Bookkeeper.tend` retries in silence.

**The bug is still open.** Proposed: close the book once every call has ended, every voter has answered and more than the spare scribes are closed. Raise an alarm while it waits.

**Test.** `testing/bugs/keeper/anvils-3.py` is expected to fail.

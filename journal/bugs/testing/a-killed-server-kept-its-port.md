# A killed server still had its port when a test started it again

**Found by** the full tests, on a machine with four times as many runnable threads as cores.

**How it showed.** `FilteredStartTest` killed three nodes, and `local start` said that one's port was in use.

**Cause.** By reading: the harness gave a killed process 2 s to close its sockets, and then went on. It couldn't wait for the end, since a process that nobody has reaped counts as alive.

**Fix.** It waits until the process is gone, or has no thread left.

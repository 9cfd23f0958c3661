# stokers-1: a backup of large events stops small nodes (open)

**Found by** the tester of the fixes to memory and lag (a model), twice in two runs.

**How it shows.** On nodes of 1,024 MB, a backup of 32 events of 45 MB in 16 partitions ran two of three out of heap. The same bytes in events of 500 KB passed.

**Cause,** by reading. `Bodies.answerBytes` counts each chunk as 4 MiB, though it has at least one whole event. The relay admits eight, and copies each again.

**Fix.** None has been tried.

**Test.** `testing/bugs/node/stokers-1.py`.

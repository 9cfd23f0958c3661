# beadles-5: on an open cluster, a takeover can turn a `sealed` consumer into an open one

**Found by** the tester of the fixes to recoveries (a model).

**How it shows.** A consumer read a stream sealed. That was backed up, deleted and made again, and the consumer was declared `open` on the namesake. After a takeover it got the deleted stream's values in the clear.

**Cause.** `LastDeclarations.ofNamesake` drops both declarations, so that it is refused. But only a secure cluster refuses an undeclared consumer.

**Why it is open.** Keeping the `sealed` declaration was tried with bequests-2, and undone, since the manual and `SuccessionTest` have it refused. A declaration that refuses on any cluster was not tried.

**Test.** `testing/bugs/backup/beadles-5.py`, which is expected to fail.

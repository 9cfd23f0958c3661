# A keeper with a full disk answered with an internal error

**Found by** the simulation, once it stopped excusing every halt on a full or damaged disk.

**How it showed.** 7 of 48 seeds from 82,000,000 ended with "a task failed" and a `DiskFullException`, from a keeper's shares or keyring. A real keeper logged a stack trace for each call, and gave its leader "Internal error".

**Cause.** `ShareHolder` let the exception out of its calls, where only a refusal is expected.

**Fix.** It is a refusal that names the full disk. The simulation now excuses no halt but that of a failed sync. It also no longer excuses a planted clear value of someone who is `erased`.

**Test.** Those seeds. With the fix, 100 `system` seeds from 82,000,000 passed.

**Cost.** None.

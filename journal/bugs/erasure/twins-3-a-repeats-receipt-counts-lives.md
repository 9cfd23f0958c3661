# twins-3: a repeat's signed receipt counts one returned customer as several people

**Found by** the tester of the fixes to lives, holds and receipts (a model).

**How it shows.** After two readmissions, the receipt of a repeated request for one id says `people: 3`. 0.6.0 has it too.

**Cause.** `Erasures.repeated` counts an id for each life and stand-in. `Repeat` doesn't keep the right number, which `RepeatWriter` has.

**The bug is still open.** Proposed: keep that number.

**Test.** `testing/bugs/erasure/twins-3.py` is expected to fail.

# clocks-3: on a secure cluster, a power cut that cost one zone could not be recovered from

**Found by** the tester of the fixes to the core (a model).

**How it showed.** One node and one keeper were lost in a cut of all power. `node vouch`, `cluster recover` and `keeper recover` were all refused.

**Cause and fix.** Each needed a lease on users' rights, which takes a leader. See [hunch-64](hunch-64-both-majorities-lost.md), which has the test and the cost. The reproducer passes since that fix.

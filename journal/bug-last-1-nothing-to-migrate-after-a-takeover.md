# last-1: after a takeover, the migration that `quarantine assign` asked for was refused

**Found by** the tester of the last fixes (a model), on real processes. The advice came with the fix of [sparks-4](bug-sparks-4-assignment-beside-the-erased.md).

**How it showed.** `assign` said to migrate again, and `migrate run` with the present policy said that there was nothing to migrate.

**Cause.** That policy is taken again only if it was amended, and a restored stream begins with the amended one.

**Still open.** No code was tried. The manual now says to change a comment in the policy, which works, but the messages don't.

**Test.** `testing/bugs/last/last-1.py` is expected to fail.

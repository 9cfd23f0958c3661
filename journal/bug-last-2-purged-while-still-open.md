# last-2: a purge during an upgrade made receipts leave out a consumer that read on

**Found by** the tester of the last fixes (a model), on real processes. The fix of [flakes-2](bug-flakes-2-purge-undone-by-the-switch.md) caused it.

**How it showed.** A consumer was purged while it was still `open`, and then read a person. A node of 0.2.0 deleted its stream, and her receipt left it out.

**Cause.** The reading of the audit trail drops a purged name even where its latest declaration is `open`.

**Still open.** No code was tried, since it was found too late for a fix to be tested. The change that caused it stays, because it also fixed [flakes-1](bug-flakes-1-removed-but-never-declared-open.md), which left out consumers with no purge at all.

**Test.** `testing/bugs/last/last-2.py` is expected to fail.

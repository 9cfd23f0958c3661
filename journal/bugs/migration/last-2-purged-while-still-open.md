# last-2: a purge during an upgrade made receipts leave out a consumer that read on

**Found by** the tester of the last fixes (a model), on real processes. The fix of [flakes-2](flakes-2-purge-undone-by-the-switch.md) caused it.

**How it showed.** A consumer was purged while it was still `open`, and then read a person. A node of 0.2.0 deleted its stream, and her receipt left it out.

**Cause.** The reading of the audit trail drops a purged name even where its latest declaration is `open`.

**Fix.** The reading keeps such a name. Nodes of 0.2.0 no longer run beside later ones, but their trails remain, so each upgraded cluster [reads its trail again](cinders-1-stream-deleted-before-the-switch.md).

**Test.** `AmendmentTest.andOneThatWasPurgedWhileItStillReadOpen`.

**Cost.** None beyond that reading.

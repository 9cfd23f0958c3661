# crates-6: after a takeover, an import that was made again gave out the lost stream's offsets

**Found by** the tester of backups (a model).

**How it showed.** A topic was imported, promoted and appended to after the last backup. After a takeover it was imported again. Three offsets were acknowledged for a second event each, and a consumer that had read that far missed those.

**Cause.** Streams that are made after a takeover begin past every lost offset. An import was exempt, since it must keep its source's, and stayed so after its promotion.

**Fix.** Its first append skips past them, as a restored stream's does. That includes one promoted with `--source-lost`, which skipped only once however many takeovers there had been.

**Not taken.** Marking the stream as a restored one, which changes its topic id under its consumers.

**Elsewhere.** An import under the name of a deleted stream keeps its source's offsets throughout, as the manual says.

**Test.** `SkippingTest.anImportThatIsMadeAfterATakeoverAppendsPastEveryLostOffset`.

**Cost.** Every import into a cluster that has taken over has a gap in its offsets at promotion.

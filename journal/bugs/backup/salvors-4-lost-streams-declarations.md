# salvors-4: a stream that was imported again after a takeover had no declarations

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job made a sealed stream after the backup, and made it again by itself after a takeover. Its `sealed` consumer then got plaintext.

**Cause.** The fix for masons-2 carried a lost stream's policy, and nothing else that had been said of it.

**Fix.** A takeover keeps the last row, the declarations and the deleted groups of every imported stream that the backup lacks (`LostStreams`). The edit that makes an import's stream of that name applies them, whether a job or a command asked.
Having the job make no lost stream would be simpler, but the operator's own `stream import` would then expose the same values.

**Test.** `SavedImportsTest.aLostStreamThatIsImportedAgainHasItsDeclarationsAndDeletedGroups`.

**Cost.** Two tables. `--start latest` comes back as `earliest`, or a group whose position was lost would skip events.

**Limits.** A stream that is made by `stream create`, or whose import was finished on the old cluster, starts with nothing.

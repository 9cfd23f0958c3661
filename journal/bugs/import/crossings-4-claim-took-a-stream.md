# crossings-4: a failed import took a later stream of its name

**Found by** the fixer of imports and logins (a model), from a lead.

**How it showed.** An import was refused for lack of room. A stream that was then made under that name counted as the import's.

**Cause.** The import's row was committed before its stream, and fitted whichever stream got the name.

**Fix.** Both are one commit. Rows that earlier releases left ahead of a stream still lapse after a minute, now by the agreed time.

**Test.** `RefusedImportTest.oneWhoseStreamHadNoRoomDoesNotTakeALaterStreamOfItsName`.

# tools-11: a takeover promoted an unfinished import in silence

**Found by** the tester of the operator's tools (a model), and as connectors-7 by the tester of connectors (a model).

**How it showed.** A stream was backed up while it followed its source. After a takeover it took appends, and the import could not be resumed.

**Cause.** No backup had the import's row. Positions that were copied from the source came back as the groups' own.

**Fix.** The manifest carries an unpromoted import without its login. A takeover restores it as stopped, which raises `import-stopped`, and the command says so. Copied positions stay marked as copied. A drill has no import, so that its groups don't wait for the source.

**Test.** `DrillTest.anImportComesBackWithATakeoverAlone` and `SavedImportsTest`.

**Cost.** Optional fields in the manifest. The whole import is compared with its source again.

**Backups of earlier releases** have no import, but list its source as a copy until that is written off, which comes soon after a promotion since erasures wait for it. A takeover now restores such a stream as a stopped import, with the address from that copy, and says so. It takes the topic's id when it is resumed, and everything is compared with the source again.
Nothing in such a backup tells a promoted stream from one that is not, so the former needs `stream promote --source-lost` once more. The groups' positions count as their own, so a group may repeat what it read at the source after the backup.
The tests are `EarlierBackupsTest.aStreamWhoseSourceWasStillListedComesBackAsAnImport` and the two after it, and `SavedImportsTest`.

# tools-11: a takeover promoted an unfinished import in silence

**Found by** the tester of the operator's tools (a model), and as connectors-7 by the tester of connectors (a model).

**How it showed.** A stream was backed up while it followed its source. After a takeover it took appends, and the import could not be resumed.

**Cause.** No backup had the import's row. Positions that were copied from the source came back as the groups' own.

**Fix.** The manifest carries an unpromoted import without its login. A takeover restores it as stopped, which raises `import-stopped`, and the command says so. Copied positions stay marked as copied. A drill has no import, so that its groups don't wait for the source.

**Test.** `DrillTest.anImportComesBackWithATakeoverAlone` and `SavedImportsTest`.

**Cost.** Optional fields in the manifest. The whole import is compared with its source again.

**Still open.** A backup that an earlier release took has no import in it, so its stream comes back as an ordinary one. Take a new backup after the upgrade.

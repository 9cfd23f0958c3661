# masons-7: retention waited for an import that had been finished

**Found by** the tester of the operator's tools (a model).

**How it showed.** After a takeover from a backup older than `import-finish`, no event expired, and nothing said why.

**Cause.** The backup said where retention must stop. The import that would remove that row was gone, and so was the listed source whose write-off would have ended the wait.

**Fix.** The takeover's last edit removes the row of a stream that has no import, if the old cluster had removed it or the source is no longer listed.

**Test.** `SavedImportsTest.retentionWaitsForNoImportThatWasFinishedAfterTheBackup`.

**Cost.** None. A cluster that took over under an earlier release keeps the row.

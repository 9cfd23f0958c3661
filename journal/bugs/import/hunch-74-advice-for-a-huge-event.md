# hunch-74: an import told its operator to amend the policy for an event that was too large

**Found by** the tester of connectors and imports (a model).

**How it showed.** An event of 55 MB stopped an import, with advice that could not help.

**Cause.** Every refused event had the same advice.

**Fix.** That stop now says what can be done. The limit stays.

**Test.** `ImportTest.anEventThatIsTooLargeStopsTheImportWithAdviceThatHelps`.

**Cost.** None.

# charters-4: a Vault token expired in use, and only a restart took a new one

**Found by** a tester (a model) who read the code against the outside programs that it runs.

**How it showed.** All keepers failed to wrap at once. A new token in their settings changed nothing, and the alarm forbade a restart.

**Cause and fix.** Vault extends a token only when asked, which `wrap-vault` now does at each wrapping. Commands were read once, and are now read before each use.

**Test.** `CommandWrapperTest.aMendedCommandIsUsedWithNoRestart`. No test of the project waits for a token's renewal.

**Cost.** An edited command takes effect within the hour, with no restart. It is the one that a restart would use.

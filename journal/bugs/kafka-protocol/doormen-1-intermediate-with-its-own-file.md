# doormen-1: a revoked intermediate still logged clients in if it had a file of its own

**Found by** the tester of the fixes to logins and imports (a model).

**How it showed.** Its root's list was accepted, and new connections went on being admitted. 0.4.0 refused them.

**Cause.** crossings-1's fix applied a list only where the root's key was in the client's chain or the vouching file.

**Fix.** A certificate passes for a namesake's only if its signer is at hand, and is not the list's.

**Test.** `CertificateLoginTest.aRevokedIntermediateIsNotSavedByAFileOfItsOwn`.

**Cost.** An intermediate that is trusted without its root shares serial numbers with that root's namesakes.

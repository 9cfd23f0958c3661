# movers-4: revoking an intermediate locked out its successor's clients

**Found by** the tester of imports and logins (a model).

**How it showed.** The two had one name, and were in one file.

**Cause.** The path was built by subject alone.

**Fix.** As for [movers-3](movers-3-namesake-renewed-an-authority.md).

**Test.** `CertificateLoginTest.revokingAnIntermediateSparesItsSuccessorOfTheSameName`.

# crossings-1: revoking a certificate shut out another authority's

**Found by** the fixer of imports and logins (a model), from a tester's lead.

**How it showed.** Two unrelated authorities had one name, and each issued serial number 7. One revoked it, and the other's client got a final refusal, for good.

**Cause.** A revocation was stored by issuer's name and serial number alone.

**Fix.** It also has the keys of the list's issuer, of those above it and of its file's first certificate. It binds a login whose file or chain has any of them, so it outlasts a change of key or of file. Keying it by the signer alone would have spared what an authority issued under its earlier key.

**Test.** `CertificateLoginTest.aRevokedSerialNumberStaysWithItsAuthorityInAnyFileAndSparesANamesakes`.

**Cost.** A new table. What was revoked before the switch to 0.5.0 names no authority, and still binds all namesakes.

# movers-3: a self-signed namesake renewed an expired authority

**Found by** the tester of imports and logins (a model).

**How it showed.** A client of an expired authority logged in by adding a certificate of that name to its chain.

**Cause.** `ClientTrust` took the latest expiry by subject, over certificates that nothing had verified.

**Fix.** `SignedPaths` follows signatures from the client's certificate to the top of the authority's file. Only such a path counts for expiry and revocation, and PKIX then checks that same path.

**Test.** `CertificateLoginTest.noCertificateThatAClientMakesRenewsAnExpiredAuthority`.

Matching renewals by key would not do: anyone can put the authority's public key in a certificate. The test tries that too.

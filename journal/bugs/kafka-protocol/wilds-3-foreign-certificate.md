# wilds-3: a certificate for another service locked out a password

**Found by** the tester of cases from public reports (a model).

**How it showed.** After `auth add mtls`, a librdkafka client with a right password and an unrelated certificate failed every handshake. A cut-off node likewise gave a new authority's clients a final refusal (wilds-10).

**Cause.** The handshake refused any certificate that logged nobody in, and clients don't retry that.

**Fix.** It refuses only a certificate that names a trusted authority, and only on a node that is up to date. Any other passes the handshake, and logs nobody in.

**Test.** `CertificateLoginTest.oneThatIsMeantForAnotherServiceLogsInNobodyAndHindersNoPassword`. Only its script covers wilds-10.

**Not covered.** An expired or revoked certificate of a trusted authority still fails the handshake, even beside a right password. Otherwise its usual owner, who has no password, would see only closed connections.

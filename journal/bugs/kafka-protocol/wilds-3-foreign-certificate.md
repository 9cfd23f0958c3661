# wilds-3: a certificate for another service locked out a password

**What users can meet.** While one client keeps trying a lapsed certificate alone, another that has it beside a right password can fail its handshake.

**Found by** the tester of cases from public reports (a model).

**How it showed.** After `auth add mtls`, a librdkafka client with a right password and an unrelated certificate failed every handshake. A cut-off node likewise gave a new authority's clients a final refusal (wilds-10).

**Cause.** The handshake refused any certificate that logged nobody in, and clients don't retry that.

**Fix.** It refuses only a certificate that names a trusted authority, and only on a node that is up to date. Any other passes the handshake, and logs nobody in.

**Test.** `CertificateLoginTest.oneThatIsMeantForAnotherServiceLogsInNobodyAndHindersNoPassword`. Only its script covers wilds-10.

## An expired or revoked certificate

One of a trusted authority still failed the handshake beside a right password. The handshake is over before a client shows whether it has one, and nothing later can tell a client without SASL that its certificate is bad.

| option | verdict |
|---|---|
| Pass every handshake | The usual owner of an expired certificate would see only closed connections. |
| Answer its Metadata request with a denial | The answer must list brokers, to a client that has not logged in. |
| Pass it, and fail the next handshake if the client went on without SASL | Chosen: `LoneCertificates`. |

At first the Java client was never told, since it resumed its TLS session. Invalidating the session didn't stop BoringSSL from issuing a ticket, so tickets are turned off for that connection.

**Test.** `CertificateLoginTest.oneThatHasExpiredHindersNoPassword`.

**Limit.** Two clients that show one certificate can't be told apart in the handshake. If one has tried it alone within 3 s, and the node has never seen it beside SASL, the other is refused too.

No server can mend that and keep the refusal. The two handshakes are alike, and one must fail while the other passes. A source address would part only those on different hosts. `SharedCertificateTest` is expected to fail.

# heaths-4, charters-2: a `client_tls` chain that clients refuse is taken up, with no alarm

**Found by** the testers of files as people save them and of the code against outside programs (models).

**How it shows.** After a renewal whose intermediate has expired, has another key or is in DER, every new client fails. An intermediate that is about to expire raises nothing.

**Cause.** `Identity.read` and `CertificateWatch` date only the first certificate, `requireInOrder` compares only names, and `partsOf` skips what it can't read.

**The bug is still open.** Proposed: check each signature and date but a trailing root's, refuse blocks that aren't used, and warn by the chain's earliest end.

**Test.** `testing/bugs/node/heaths-4.py` is expected to fail.

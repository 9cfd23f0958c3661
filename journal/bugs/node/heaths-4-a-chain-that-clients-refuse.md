# heaths-4, charters-2: a `client_tls` chain that clients refuse is taken up, with no alarm

**Found by** the testers of files as people save them and of the code against outside programs (models).

**How it shows.** After a renewal whose intermediate has expired, has another key or is in DER, every new client fails. An intermediate that is about to expire raises nothing.

**Cause.** `Identity.read` and `CertificateWatch` date only the first certificate, `requireInOrder` compares only names, and `partsOf` skips what it can't read.

**Fix.** Each certificate's signature is checked by the next one's key, and the dates of all but a trailing root. A file with a zero byte, as DER and UTF-16 have, or with a part in PKCS #7, is refused. A `TRUSTED CERTIFICATE` is read. The alarm goes by the earliest end.

The first fix verified with the JDK, which lacks the Brainpool curves, so a sound chain from such an authority stopped its node. The tester of that fix (a model) found that as squalls-1. Bouncy Castle now verifies.

**Cost.** An expired cross-signed root at a chain's end is refused too, though some clients do without it. Nothing tells it from an intermediate that they need.

**Tests.** `CompanyCertificateFilesTest`. Only the finder's script showed the alarm for an intermediate.

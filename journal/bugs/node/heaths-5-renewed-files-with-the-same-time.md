# heaths-5: renewed `client_tls` files with an unchanged time of modification are never read

**Found by** the tester of files as people save them (a model).

**How it shows.** With files from a store that gives fixed times, clients still get the old certificate after 30 s, with no alarm.

**Cause.** `CompanyCertificate.stamp` and `NodeTls.stamp` are made of that time alone.

**Fix.** Both compare a checksum of the files' bytes, which they read once a second.

**Test.** `CompanyCertificateFilesTest.aRenewalIsNoticedThoughTheFilesKeepTheirTimes`.

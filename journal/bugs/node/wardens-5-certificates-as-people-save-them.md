# wardens-5: a renewed certificate could shut every client out, with no alarm

**Found by** the tester of security (a model), on a running cluster.

**How it showed.**

| the new files | what happened |
|---|---|
| Certificates joined by `cat`, with no newline at their ends | The node took the first alone, and clients could not verify it. |
| An RSA key of 1024 bits | The node took it, and clients refused it. |
| Intermediates out of order, or a certificate twice | Refused, with only "failed to set certificate and key". |
| A byte order mark, or an unusual curve | Refused, for a wrong cause. |

**Cause and fix.** The PEM parser skips a part that begins within a line, so each part is now put on a line of its own. The key's size, its curve and the chain's order are checked, each with its own words.

**Test.** `CompanyCertificateFilesTest.aChainIsReadWholeHoweverItWasSaved`, and four rows of `aWrongOneIsRefusedWithItsCause`.

**Cost.** None.

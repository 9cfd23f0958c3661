# trials-2: an old image's deleted stream held up no erasure

**Found by** the tester of purposes, holds and receipts (a model), from a lead in the design for [annals-1](checks-3-erased-beside-an-old-image.md).

**How it showed.** A node was started on an image with a plaintext stream that had since been deleted. People became `erased` with their values on it and an empty `copy list`: for 1 to 3 s, or for as long as it reached only the keepers.

**Cause.** `Enrolment.distrust` and `Deletions.listReturned` listed only streams that still exist.

**Fix.** `OldImages.account` goes by the folders that the node found as it started. That covers a replica which has since moved away too.

**Test.** `OldImageTest.nobodyIsErasedUntilItsDiskIsCleanAgain`, with `DELETION`.

**Cost.** None beyond annals-1's.

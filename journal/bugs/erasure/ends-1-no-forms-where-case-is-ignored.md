# ends-1: no other form of an id was found where case is ignored

**Found by** the tester of purposes and receipts (a model).

**How it showed.** Under `ids: ignore-case`, erasing a UUID said `erased`, and left the values under its form with no hyphens.

**Cause.** The search looked up only each guess's exact key id.

**Fix.** Each guess is expanded by the code that expands a request's ids, and the listed people's key ids are taken away.

**Test.** `FormsTest.aFormIsFoundOnceWhereCaseIsIgnoredAndNoSpellingOfAListedIdIs`.

**Cost.** A guess with letters takes two look-ups in the key shards, and a hexadecimal one up to three. Erasures that met the bug must be sent again.

# registry-8: a held person got a final receipt and a notice (also console-1)

**Found by** the reviewer of the key registry (a model), and the tester of the console (a model).

**How it showed.** With `bea` held, a request for `Bea` got a final receipt and a notice while she was readable, and no notice on release. The console showed it as erased.

**Cause.** Each key id was erased or kept alone, so the exact id's tombstone made a run.

**Fix.** She is kept whole ([registry-5](../keeper/registry-5-whole-people.md)), and lists count kept people, whichever id they wait on. A run that ends in a case-blind id always gets an event.

The notice must say `Bea`, but the release brings only `bea`, perhaps months after the request's day has expired. A secret for each kept request would need collecting, and one secret for all would leave
the ids readable in old logs for ever. So `Spellings` encrypts the id under a key derived from its folded form, which the release's notice supplies. It reveals no more than a tombstone, but for the length.
To spare large requests that work, the ledger first answers whose spellings it needs, and changes nothing.

**Test.** `HeldPeopleTest.aPersonWhoIsAskedForInAnotherSpellingWaitsWholeAndIsListed`; `ErasureTopicTest.aKeptRequestIsAnnouncedAsItWasSpeltHoweverLongItWaited`.

**Cost.** A request with a held person whose id has letters is committed twice. Where an earlier release has split a person, `erasure receipts --ref` fails until the release, but a listing of all receipts still has the early one.

# lanterns-1, lanterns-2, lanterns-10, lodgers-3, lodgers-7, cousins-3: a person's lives were flattened into one

**Found by** the testers of the console, the privacy desk and returning customers (models).

**How it showed.** The console gave a held request an earlier life's receipt (lanterns-1), showed an earlier life with its whole list's state (lanterns-2), and left its other requests out (lanterns-10). `erasure receipts ID` found only the present life's (lodgers-3). `erasure show` listed no life after a readmission in another spelling (lodgers-7). `--keep-until` was refused for an earlier life's date (cousins-3).

**Cause.** `erasure/show` gave the highest position of any life, and each reader guessed at the rest.

**Fix.** `People.Named.byLife` sorts a person's ids into lives, by when each was erased. `PersonAccounts` gives each life's state, position, dates and purposes, and the commands and the console loop over those. `erasure receipts ID` also has the requests that asked again, as the console does.

**Test.** `ReturnedPeopleTest`, and `ConsolePurposesTest.eachLifeHasItsOwnRequestsAndStanding`.

**Cost.** `erasure/show` of a list makes one more look-up for each purpose.

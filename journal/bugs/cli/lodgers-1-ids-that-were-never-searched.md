# lodgers-1, lodgers-8, nieces-4 and heaths-2: a folder acted on ids that it had never searched

**Found by** three testers (models): of a year at a privacy desk, of earlier leads, and of files as people save them.

**How it showed.**

- lodgers-1: a sweep listed an account and its address. She was active on her phone, so the account went into `active.csv`. The address was erased, and after a `yes` the account too.
- lodgers-8: a request by address found her account. A `yes` erased both, left her device readable, and destroyed the only link to it.
- heaths-2: the same, for a `yes` on the form `0042` of `42`.
- nieces-4: an old `yes` on a claimant exported and erased whoever had been readmitted under that id since.

**Cause.** Only listed ids had their claims kept. Claimants and forms were rows, but were in no pass, so they had no links, lives or rivals.

**Fix.** [Every row is searched, and its links are rows too](../../searching-every-row.md). No id of an active person can be chosen.

**Tests.** `SearchModelTest`, and in `PeopleFolderTest`: `aSweepSparesHerUnderEachListedId`, `aRequestByAddressReachesTheAccountsDevice`, `anotherFormsLinksAreFollowed`, `aYesOnAClaimantDoesNotCoverItsNextLife` and `aYesOnALateIdHasItSearchedFirst`.

**Cost.** One more pass over the log for each step of a chain: four in place of two for a request by address. More rows to review. A folder of 0.6.0 is searched again once.

# erasure-13: 200,000 ids with many spellings could not be erased

**Found by** the tester of erasure and holds (a model).

**How it showed.** A list of ids such as `Vanessa.Großmann-Häßler7@example.com` failed after a minute, and the message blamed a healthy cluster.

**Cause.** Requests were limited by people, and each of these has about twenty key ids. Look-ups and the commit each went in one call, with a fixed time limit.

**Fix.** Look-ups and commits are split by key ids, and a commit's time limit grows with its size. More time alone was tried first: the command then outgrew the largest entry that a log takes. With that split, one request still outlasted the API's limit on a busy machine, so the command also sends fewer such ids at a time.

**Test.** `HeldPeopleTest.aListWithVeryManyKeyIdsIsCommittedInPartsAndAnsweredAsOne`; `IdOptionsTest`.

**Cost.** Such a list gets several receipts. If a later part fails, the answer is 504.

# screens-3: a search for a held person showed only a stranger's `erased`

**Found by** the tester of the console (a model).

**How it showed.** Person 42 was held, with a request `GDPR-5000`. A search for 42 said so, and then listed only the green `erased` of `GDPR-4217`, with its receipt.

**Cause.** A held request has no position in the ledger, and the page found a person's request by its position. The fix of console-6 had labelled matches by reference only when no person matched.

**Options.** The page could have listed every request that waits for the same hold, but those are other people's too. Only the keepers know whose a kept request is.

**Fix.** `hold/show` names one person's waiting requests, through the new query `ledger.askers`. The page has the person's own requests in one table, and matches by reference in another, under a sentence that says so.
Until every node has 0.4.0, her row says `held` with the reference `unknown`. So does a search for `17` if both hold and request spelt it `17.0`, as the request hangs on that spelling.

**Tests.** `ConsoleAnswersTest.aHeldPersonsOwnRequestComesFirstAndAStrangersIsSetApart`, `HeldPeopleTest.aHeldPersonsRequestsAreToldFromThoseOfOthersUnderTheSameHold`.

**Cost.** Two more queries of the keepers for each refresh, while a held person is searched for.

# trials-8: kept values went on another spelling's earlier date

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** Under `ids: ignore-case`, `ada` was erased with a short keep. `erase Ada --keep-until 2099-06-30` was accepted and signed, and the invoices went on the first date.

**Cause.** The shared id stayed in the first keep, and a second was made for an exact id that had no key.

**Fix.** Ids that have their tombstones no longer count when deciding what is unused, so the second spelling shows the first date. A `--keep-until` that the shared key would not reach is refused.

**Test.** `KeptDatesTest.aLaterSpellingIsGivenNoDateThatItsValuesWillNotReach`.

**Cost.** With a kept purpose, an erasure looks its ids up in the ledger once more.

**Two dates.** A second spelling with a key of its own has two dates, and only the later was shown. Neither may change, so answers and one person's receipts now give both, each with the `ids` setting of its streams. Such a receipt has version 7 or 8. A migration that would move values to the earlier date is refused. The tests are `KeptDatesTest.aLaterSpellingWithAKeyOfItsOwnIsShownTheDateOfTheSharedKeyToo` and `MovingValuesTest.orHasGivenAnEarlierDate`.

**A fault of the first fix.** The second spelling's notice then had no `kept`, since the publisher looked only at the exact id. It now asks the ledger about all the person's ids, as `erasure show` does (`ErasureTopicTest.aSecondSpellingsNoticeHasWhatItSharesWithTheFirst`).

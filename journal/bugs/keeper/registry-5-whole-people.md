# registry-5: releasing one spelling destroyed the key of someone still held

**Found by** the reviewer of the key registry (a model).

**How it showed.** Under `ids: ignore-case`, `ada` and `Ada` were held, and a request for `ada` was kept. `hold release Ada` destroyed her key.

**Cause.** The ledger knew key ids, and not people. Both spellings share a case-blind id, and a release lifted that id's holds whoever had placed them.

**Fix.** `ErasePeople`, `HoldPeople` and `ReleasePeople` group ids by person, and `Requests` applies them. A person with any held id gets no tombstone. A hold records the exact id that placed it, and a release lifts only its own.
The outcome says where each person stands. The old commands do what they did, and are sent until the switch to 0.3.0 (`IdCommands`).

A hold from an earlier release names no exact id. Its case-blind part [stays while in doubt](../erasure/ledger-2-old-holds-of-two-spellings.md).

**Test.** `HeldPeopleTest.releasingOneSpellingLeavesTheHoldOfAnother` and `aHoldFromAnEarlierReleaseOutlivesTheReleaseOfAnotherSpelling`; `LedgerStateTest.aSnapshotKeepsWhoPlacedEachHoldAndWhatWaitsForIt`.

**Cost.** Three commands and version 3 of the ledger's snapshot. An erasure of `Ada` now waits for a hold on `ada` in the streams where case counts too.

# erasure-3: releasing one large hold overfilled the ledger

**Found by** the tester of erasure and holds (a model).

**How it showed.** After `hold release --file` for 32,000 people with a ticket each, erasures were refused, and every keeper ran out of memory at its next start.

**Cause.** Each freed request became a run with the release's whole notice. The copies were counted apart, and became real when a snapshot was read.

**Fix.** Consecutive runs share an equal notice, on applying and on loading, and it counts once. That needs no switch, so keepers that could not start now do. The newest snapshot format and the publisher's pages give it once. A release is checked against the room.

**Test.** `LedgerStateTest.theRequestsThatOneReleaseFreesShareItsNotice`; `LedgerRoomTest.aReleaseIsRefusedOnlyIfTheErasuresThatItFreesWouldNotFit`.

**Cost.** Snapshots stay large until the first request after the switch.

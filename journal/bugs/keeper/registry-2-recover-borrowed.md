# registry-2: `keeper recover` failed inside on a cluster that borrows its keepers

**Found by** the reviewer of the registry (a model).

**How it showed.** An internal error, and nothing sealed could be read again.

**Cause.** It surveyed an empty list.

**Fix.** See [registry-1](../cluster/registry-1-borrowed-keepers.md).

**Test.** `BorrowedKeepersTest.itRecoversTheLedgerFromHalfOfThem`.

**Cost.** None. A takeover that begins with only half of the keepers can fence, but its last step needs a new root, and so a third keeper. Adopting them in between was later tried on real processes, with a zone of six keepers lost: the takeover failed at that step, and finished when run again after `keeper adopt` and one `keeper replace`.

# core-4: an amendment between two replicas' scrubs made them differ for good

**Found by** the tester of the core (a model).

**How it showed.** One node was down while the others scrubbed an erased buyer's drift. An amendment then made that field clear. The replicas served different events, and false mismatches blocked the migration.

**Cause.** Each replica scrubs by the newest policy that it has at the time.

**Fix.** A pass records how far it will go before it starts (`ScrubReach`), and goes no further. An amendment carries that position, and every reading of plaintext first repeats the earlier versions' scrubs up to theirs. Using the ledger's end at the amendment was rejected: it would drop the drift beside everyone erased so far, even where no disk had been scrubbed.

An amended migration's audit also passes an event that differs only where one side lists an erasure.

**Test.** `AmendmentTest.aReplicaThatMissedAScrubServesWhatTheOthersDo` and `aReplicaThatWasSentScrubbedPlaintextCausesNoMismatch`.

**Cost.** A pass needs the controller before it starts. After such an amendment, plaintext is scanned once more on every read. There is a new table.

**Still open.** Plaintext that is sent to a replica which is catching up is scrubbed on the way, of everyone erased, and nothing records that. If an amendment then spares their drift before any pass has reached them, that replica lacks it and the others have it. No mismatch follows, but reads differ by leader until the cutover.

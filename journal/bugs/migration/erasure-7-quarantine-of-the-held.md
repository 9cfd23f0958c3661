# erasure-7: `quarantine destroy` destroyed a held person's event (also history-2)

**Found by** the tester of erasure and holds (a model), and a tester with a recorded history (a model).

**How it showed.** A damaged event that named a held person, and might hide another, was lost by `--override-holds`.

**Cause.** The command asked only whether any hold existed.

**Fix.** It searches for events under the key that name someone held, and refuses with the first one's place. The ledger refuses the tombstone if a hold was placed since the search began.

**Test.** `HoldsTest.aQuarantineKeyStaysWhileAnEventUnderItNamesSomeoneHeld`.

**Cost.** Under a hold it reads the stream. Appends don't stop, so an event that comes in the moment after its second look is not seen.

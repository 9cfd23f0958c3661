# seams-2: a quarantined field that an amendment gave to someone was served after their erasure

**Found by** a tester (a model), on real processes. It came with the fix of [known-10](../partitions/known-10-retention-of-unknown-people.md), and was in no release.

**How it showed.** Under version 1 with `quarantine`, a sale named a buyer and a seller, and had an undeclared `iban`. An amendment added that to the seller's `owns`. Once the seller was `key-destroyed`, readers with the `quarantine` grant still got it, and so did those of a takeover. The erasure rightly waited for the quarantine key.

**Cause.** Reads follow an amendment only if `Amendment.effect` says that they must, and it looked only for new people and ids. A longer `owns` had changed nothing, since such a field went with anyone in its event. Now it is under the quarantine key alone.

**Fix.** If the earlier policy is of version 1 and quarantines, giving an undeclared field to someone counts as naming more. Reads are then masked by the amended policy, and backups seal as it says.
A wrong guess was that a migration kept such history too. It already seals it again, because the field's name becomes clear.

**Not taken.** Counting it under version 2 too, which quarantines no undeclared field of a sound event, would slow those streams' reads for nothing.

**Test.** `AmendmentTest.aQuarantinedFieldThatItGivesToSomeoneInTheEventIsMaskedOnceTheyAreErased`.

**Cost.** After such an amendment the stream is searched once, and its earlier events are decrypted for `sealed` readers too, until it is migrated again.

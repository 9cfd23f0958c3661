# migration-10: one guest's bid blocked a migration, and every erasure

**Found by** the reviewer of migrations (a model).

**How it showed.** A bid in history had a phone and no id. It was a finding under every `unattributed`, and no amendment could cover it.

**Cause.** From version 2, values with no id beside a named person were never quarantined, lest they go with that person's erasure.

**Fix.** In history they go under the quarantine key alone, in the first envelope, and the stored mark says `part`. Readers without the grant lose only that envelope, and destroying the key takes nobody else's values. Assigned to one person, only those values become theirs.
An append is still refused, and an event that also has an undeclared field still waits for an amendment.

**Not taken.** At first an assignment made all of the event everyone's, as for any other. A test then lost the guest's phone, because the seller was already erased.

**Tests.** `ValuesWithNoIdTest`, and `QuarantineTest.aValueWithNoIdBesideSomeoneWhoHasOneIsQuarantinedAndHoldsNoRangeUp`. `IdsAndOwnersTest.versionTwoNeverSealsASoundEventUnderSomeoneElse` now expects the refusal of an append, and that nobody else's erasure takes the value.

**Cost.** It starts when the cluster switches to 0.3.0. The reader library of 0.2.0 withholds all of such an event's sealed values from a reader without the grant.

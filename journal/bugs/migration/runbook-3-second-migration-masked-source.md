# runbook-3: a second migration destroyed a living person's value

**Found by** the tester of the migration runbook (a model).

**How it showed.** An order had an erased buyer and a living seller, and the second policy misspelt the seller's field. That event raised no finding, the field became `"shredlog_6": null` in the new stream, and the audit agreed.

**Cause.** The sealer and the auditor read the old generation through the consumers' view, which blanks whatever the newest policy can't attribute in an event with someone erased.

**Fix.** `View.Masking` says how far a newer policy masks a read. Sealing, auditing and backups read `View.unmasked`, and apply the policy themselves.

A blanked id passes for an erased person only if it was sealed as that same person's. `Succession.doubtfulIds` works out, from every earlier generation's policy, the places where it may not have been, such as a key that had drifted to the buyer. `Walk` finds no id there, so the event is a finding. The first try missed the sealer, which gets its policy as text so that other nodes can lend it cores: its order now carries the earlier policies too.

**Test.** `SecondMigrationTest.aFindingBesideAnErasedPersonIsRaisedAndItsValueKept` and `anIdThatWentWithSomeoneElseDoesNotPassForErased`.

**Cost.** Neither change waits for the switch to 0.3.0, so an older auditor may report a false mismatch during an upgrade. That was preferred to a loss. A doubtful place stays doubtful in later migrations, which can give findings for people who really were erased.

# ladders-4: a node of 0.3.0 took `--compact` unchecked

**Found by** the tester of upgrades (a model).

**How it showed.** During an upgrade, `stream alter --compact` succeeded for a policy that breaks the rule for keys. After the switch a pass deleted its older events.

**Cause.** The option travels as a topic setting, which 0.3.0 stores unread, and the compactor trusted the row.

**Fix.** The command sends it only to a node of 0.4.0 or later. Each pass checks the rule itself, and otherwise stands still and raises `compaction-overdue`.

**Test.** `MixedCommandsTest.aNodeThatCannotCheckCompactionIsNotAskedForIt` and `CompactedBackupTest.aStreamThatAnEarlierReleaseSetToCompactUnderAnUnfitPolicyLosesNothing`.

**Cost.** A pass parses the policy once.

# ends-11: under `ignore-case`, an undeclared field went under a purpose's key

**Found by** the tester of purposes (a model), on real processes.

**How it showed.** When a purpose's value came before the id, an undeclared phone number was kept with `tax`, or went with `marketing`.

**Cause.** The person's own id was guessed back from the first key id named. For a case-blind id, a purpose's mask is its own inverse, so the guess fitted both ways.

**Fix.** The walk notes each purpose's id with the own id that it came from. The old choice stays until the switch to 0.5.0, for old auditors. Then the streams are searched: `Misplacement` counts the values under the first key, and a find holds erasures up until a migration.

**Test.** `SealingPropertiesTest.ignoringCaseMovesNoValueToAnotherPurpose`.

**Cost.** One search of each stream that ignores case and mixes purposes.

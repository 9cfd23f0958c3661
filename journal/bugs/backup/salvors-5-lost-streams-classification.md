# salvors-5: a `plaintext` stream came back from a takeover with no personal data

**Found by** the tester of the operator's tools (a model).

**How it showed.** A job made a stream after the backup, by a rule that said it had no personal data, and the operator classified it `plaintext`. After a takeover the job went by the rule again. A person was `erased` while consumers got their name.

**Cause and fix.** Those of [salvors-4](salvors-4-lost-streams-declarations.md). The stream is `plaintext` from the edit that makes it. It also keeps a longer retention or compaction lag.

**Test.** `SavedImportsTest.aLostStreamIsPlaintextAgainWhateverItsRuleSaysAndKeepsEventsAsLong`.

**Limits.** The lost stream's source stays listed as a copy of its own, and needs a write-off.

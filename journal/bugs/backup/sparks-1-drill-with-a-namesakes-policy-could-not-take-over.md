# sparks-1: a drill that had taken a namesake's policy could not take over

**Found by** the tester of the fixes to backups and quarantine (a model), with a script. The fix to hunch-170 caused it, and no release has it.

**How it showed.** A plaintext stream was backed up, deleted, and made again with a policy, which a drill then took. The stream was made a third time, as plaintext. Every takeover on the drill was refused: "Stream 's' has a policy on this drill that is not the old cluster's". Nothing was lost.

**Cause.** The ledger had one note of a stream's namesake, and each namesake overwrote it. So it forgot the drill's policy, and nothing takes a policy off a drill.

**Fix.** Each policy that a namesake has had gets a note of its own, with its digest, and the takeover accepts any of them. The drill's stream keeps its policy. A new cluster still follows the latest namesake.

**Not taken.** Keeping the last policy in the one note. A new cluster would then seal a stream whose producers had gone back to plaintext, and a second sealed namesake in between would still have stranded the drill.

**Test.** `RemadeStreamsTest.aDrillWithThePolicyOfAnEarlierNamesakeTakesOverOnlyWithAChosenOne`, since [lead-12](lead-12-namesakes-policy-gave-a-false-erased.md) replaced this fix.

**Cost.** A small note in the ledger for each such policy.

# flakes-1: receipts still left out some consumers that an earlier release had removed

**Found by** the tester of the fixes to receipts (a model), on real processes. It is the rest of [cinders-1](cinders-1-stream-deleted-before-the-switch.md).

**How it showed.** 0.2.0 removed three consumers that had read a person: one that was never declared, one whose declaration the trail had cut off, and a `sealed` one of a plaintext stream. Her receipt named none.

**Cause.** Only those that the trail declared `open` were counted.

**Fix.** A removed consumer counts unless the trail declared it `sealed`, and even then if its stream began with no policy.

**Test.** `AmendmentTest.andThoseThatItRemovedFromAPlaintextStreamUnlessTheyHaveBeenPurged`.

**Cost.** A `sealed` consumer that came only after such a stream's migration is named too, until `consumer purged`. One that was never declared, and went with its stream, is in no record at all.

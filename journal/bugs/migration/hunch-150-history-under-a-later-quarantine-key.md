# hunch-150: a restore from images could destroy quarantined events whose key was alive

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A stream's first quarantine key was gone before its plaintext was migrated, as after a takeover from a plaintext backup. A partition that had to seal its history again after retirement left out the values of its quarantined events, which belonged under the living second key.

**Cause.** The fix of [rows-8](rows-8-destroyed-quarantine-came-back.md) took it that plaintext always goes under the first key.

**Fix.** That is assumed only of a stream that was never taken over or recovered with partitions missing. The others go by the notes of `destroy`, and by the audit trail for earlier releases.

**Test.** `CatchUpTest.whatATakeoverSealedUnderALaterKeyDoesNotGoWithTheFirst`. It sets up what a takeover leaves, and runs none.

**Cost.** If such a stream goes back before the switch to 0.3.0 has read the audit trail, events that an earlier release destroyed come back under a new key, which holds erasures until it is destroyed too.

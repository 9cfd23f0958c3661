# tellers-1: a later round dropped a held row's deletion

**Found by** the tester of proofs-14's fix (a model).

**How it showed.** A held row was a value, a tombstone and a value. With 3.4 million keys `stream compact` took two rounds, and dropped the tombstone.

**Cause.** That fix kept a tombstone only while the map showed a later record of its key. The second round's map lacked the key, so the tombstone passed for a spent one.

**Fix.** A superseded tombstone that one round keeps is a guard for the rest of the pass.

**Test.** `CompactionChangesTest.aHeldDeletionOutlastsTheRoundsWhoseMapsLackItsKey`.

**Cost.** None.

# taps-2: an overridden choice of a oneof was taken for the person's id

**Found by** the tester of readers and clients (a model).

**How it showed.** Two joined messages had `user_id`, and then `guest_id` of the same oneof. Decoders see only the guest, but the event was sealed as the user's.

**Cause.** Every id in the bytes was offered, and the first in the policy's list won.

**Fix.** The scan marks whatever a later choice overrides, in any part of its message. An id there never wins. If it would have, and is someone else's, the event is damaged, as with two ids of one rank, and names both.
Ignoring it was rejected: the values before the join may well be that person's.

**Test.** `JoinedMessagesTest.anOverriddenIdNeverTakesTheEvent`.

**Cost.** Such an event is refused, or is kept as a damaged one.

# trials-4: a migration that added a purpose destroyed assigned events

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** An order was assigned to someone who then withdrew `marketing`. A migration added a `marketing` role for a field that the order lacked, and the order became null.

**Cause.** That of [ends-8](ends-8-assigned-to-someone-who-withdrew.md).

**Fix.** Such an event no longer gets that key. For one that is damaged, or has a value of that purpose, the readers step is refused: each leader first tries the policy on the assigned events whose owners have an erased key.

**Test.** `AssignedPurposesTest.aMigrationThatAddsThePurposeKeepsAnEventThatHasNoneOfIt` and `andIsRefusedWhileItWouldDestroyOne`.

**Cost.** One such event keeps that purpose out of its entity until its owner is erased, or it is deleted. Sealing an assigned event's values each under its own purpose would need no refusal, but changes what an assignment means.

# apps-5: a renamed person's values went to the other person as drift

**Found by** the tester of applications (a model).

**How it showed.** A new version renamed `seller` to `vendor`. The erased seller was served, and a living one's values went with the buyer.

**Cause.** With no `$.seller` the event named one person, who gets whatever is undeclared.

**Fix.** If the value's schema has no place for any id of one of the entity's people, its undeclared fields are nobody's: the event is refused, or is a finding.

**Tests.** `FramedEventsTest.aPersonWhomAVersionHasRenamedIsNotAnothersDrift`.

**Cost.** An old version from before a person was added can't drift either. A version that adds a person whom the policy doesn't know still drifts, as JSON does.

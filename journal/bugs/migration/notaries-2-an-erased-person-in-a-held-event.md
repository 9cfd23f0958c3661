# notaries-2: naming an erased person destroys a held person's damaged event (open)

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it shows.** A second migration makes a person of an event's clear seller, who is erased. The held buyer's damaged event becomes null.

**Cause,** by reading. `Losses.whyOwed` allows any new owner who is wholly erased, before it looks at holds.

**Fix.** None has been tried.

**Test.** `testing/bugs/migration/notaries-2.py`.

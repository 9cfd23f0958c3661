# clients-3: a filtered replay made no progress beside readers of the tail

**Found by** the tester of stock clients (a model).

**How it showed.** A kafka-python replay got nothing in 90 s while three consumers of the same name read the tail.

**Cause.** The leader remembered one searched stretch for each name, and every answer overwrote it.

**Fix.** `UnwantedStretches` keeps up to 32. A client that passes a stretch replaces it, so readers of the tail take one place and push no other out.

**Test.** `UnwantedStretchesTest`.

**Cost.** Nothing that was measured.

**Rejected.** Dropping the shortest stretch would starve a replay whose first steps are shorter than old ones.

# bilges-2: unused groups keep every consumer from joining (open)

**Found by** the tester of the bounds on memory (a model).

**How it shows.** About 28,000 short jobs fill the offsets' room of 1,024 MB nodes. Six older groups then read nothing. In 0.4.0 they read.

**Cause.** heaps-2's fix counts every row that is no offset as a member's, and empty groups keep such rows.

**Fix.** None has been tried.

**Test.** `testing/bugs/kafka-protocol/bilges-2.py`.

# hunch-152: an image of a disk in doubt could be trusted

**Found by** a tester (a model), by reading. A test then showed it.

**How it showed.** A disk was copied while it was in doubt, and ran on for 10 s. The copy was started behind a cut, counted about as far, and was restarted. It was then trusted. If it had counted further it stayed in doubt, and was not found old.

**Cause.** A disk in doubt may vote and acknowledge in the groups whose voters have answered. It kept the ids of its runs since the doubt began, and took any count from one of those for its own.

**Fix.** It also keeps the count that each run found. A witness that heard more from the run before proves a rollback.

**Test.** `DoubtedImageTest`. It shows the trust, not a lost entry.

**Cost.** One more number for each run in `disk-count`, while the doubt lasts.

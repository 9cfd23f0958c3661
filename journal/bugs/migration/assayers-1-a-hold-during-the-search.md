# assayers-1: a hold placed during the search for losses was missed

**Found by** the tester of the search for losses (a model).

**How it showed.** Someone had withdrawn marketing, and a migration's search had passed her event when it answered that it was unfinished. A hold on her was acknowledged. The next request was accepted, and her marketing values became null.

**Cause.** A partition's leader remembered how far it had searched, but not under which holds and erasures. Nor did the order's commit notice a hold that came after the search.

**Fix.** The leader also remembers the holds, and the ids in every change that it has judged. A new hold on one of those starts the search again, and anyone else's doesn't. If the ledger grew during the first pass, there is one more. The commit of a migration, a job or an amendment compares the hold stamp with the one from before the check, as a deletion does, and otherwise asks for the request again.

**Weighed.** Starting again at every erasure or hold would let a trickle of them keep a long search from ending. Telling which erasures matter would mean remembering every key of the stream.

**Test.** `LossCheckTest`: a hold and an erasure between two requests, a hold before each kind of commit, and a search that ends in spite of other people's.

**Cost.** An erasure during a long search doubles it. A partition remembers up to 10,000 ids, and with more than that any new hold starts it again.

**Not covered.** An erasure during the second pass may count as coming after the migration, and take what it would take then. So may an event that is appended during the search. The leader can't tell a repeated request from a new one for the same policy within 30 seconds, so this holds for that one too.

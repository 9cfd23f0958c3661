# owned-7: someone who returned during a long sweep was erased

**Found by** the author of [whole people](../../whole-people.md) (a model), whose manual admitted it.

**How it showed.** With 60,000 people, about 7 s passed between the last look at the log and the commit.

**Cause.** The evidence was saved and reviewed, and the whole list committed, after one look.

**Fix.** The list goes in parts of about 5,000 ids, and people who share an id are in one part. Before each, a glance reads just the log's end for just those ids. It judges nothing: whoever has any event, claim, hold or new life waits for a full look, and goes last if still due. So the evidence of every erased link is saved, and the rules for doubts exist once.

**Weighed.** A full look for each part costs the square of the list. Repeating a part until it is quiet might never end.

**Test.** `ErasureInPartsTest`. In one run with 60,000 people on four crowded cores, a part with its glance took 0.2 to 0.4 s, and a customer who returned after the first was spared. The command took 45 s.

**Cost.** A request, a receipt and an audit record for each part. A refusal may come after earlier parts were accepted, and says so.

**What is left.** Someone who returns while their own part is committed is still erased. Appends and the ledger have no common order, so no look can close that.

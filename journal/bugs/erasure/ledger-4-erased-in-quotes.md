# ledger-4: someone whom 0.2.0 erased under a JSON string key went back to `none`

**Found by** the tester of the fixes to holds (a model).

**How it showed.** After the upgrade `erasure show` said `none`, there was no receipt, and `hold add` succeeded.

**Cause.** The id had gained a form without quotes, which had no tombstone, and a person's state is the least of their forms.

**Fix.** A form that earlier releases did not know counts only once it is asked for. `hold add` also looks for a tombstone on the form in quotes.

**Test.** `HeldPeopleTest.someoneWhomAnEarlierReleaseErasedInQuotesStaysErased`.

**Cost.** None. `erasure show u-17` still says `none`, on purpose: in another stream that id may have a living key.

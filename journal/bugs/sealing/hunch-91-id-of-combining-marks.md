# hunch-91: an id of combining marks took minutes to seal

**Found by** the tester of sealing (a model).

**How it showed.** Under `ids: ignore-case`, one append of 960 KB was unanswered after 100 s.

**Cause.** The JDK's normalizer puts combining marks in order by insertion, which takes quadratic time.

**Fix.** `NormalForms` sorts a long text's marks first. Erasures and holds use it too. A limit on an id's length would have refused ids that earlier releases took.

**Tests.** `NormalFormsTest`, which also compares the result with the JDK's, since a key is named by it.

**Cost.** None.

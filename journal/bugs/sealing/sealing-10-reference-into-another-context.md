# sealing-10: a reference into another context took one of this context's ids

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** `schema sync` exited with 0, and schema 1 was another context's. The real one was dropped without a word.

**Cause.** A referenced schema was stored under its bare id, and a second schema under a queued id was skipped.

**Fix.** A schema that refers into another context is left out, with the reason and a way to add it. Two texts under one id in one pass are a conflict. A URL's context admits only its own subjects.

**Tests.** `SchemaSyncTest.onlyAReferenceIntoItsOwnContextIsFollowed` and `twoTextsUnderOneIdAreAConflict`.

**Cost.** Such a schema must be added with `schema add`. An id that an earlier sync gave away can't be taken back, but the next sync now reports it as a conflict.

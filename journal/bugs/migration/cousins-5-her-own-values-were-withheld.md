# cousins-5: the export of `g.weiß@example.org` withheld all of her values

**Found by** a tester of returning customers (a model).

**How it showed.** Under `ids: ignore-case`, her events had every value null. So did an id with a final sigma, and an Avro `bytes` key.

**Cause.** Someone whom an earlier release named differently is sealed under both ids. The export unmasked only the one on its list.

**Fix.** It also unmasks the id that is paired with hers in that event, unless that is the quarantine's.

**Test.** `ListExportTest.someoneWhoIsSealedUnderTwoIdsGetsHerValues`.

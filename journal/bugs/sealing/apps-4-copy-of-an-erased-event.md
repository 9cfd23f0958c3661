# apps-4: one erasure stopped a job that copies a stream

**Found by** the tester of applications (a model).

**How it showed.** An erased person's undeclared header is served empty. The copy named nobody, and was refused for that header.

**Cause.** Only declared values were let through when they were empty and had no owner.

**Fix.** So is an undeclared header's value that is empty, and a blank Avro or Protobuf value that the copied `shredlog-erased` lists. At first any blank one was, which caused [feeds-1](feeds-1-undeclared-empty-values.md). An undeclared header's own name is still personal.

**Tests.** `FramedEventsTest.aCopyOfAnErasedEventIsStoredThoughItHadUndeclaredParts`.

**Cost.** None.

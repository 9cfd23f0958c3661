# migration-14: an import changed a header name that was not UTF-8

**Found by** the reviewer of migrations (a model).

**How it showed.** `caf\xe9` arrived with a replacement character, and was counted as equal.

**Cause.** Kafka's client gives a header's name only as text.

**Fix.** `HeaderNames` takes the bytes from the client's private field. Stopping at a replacement character would also stop at names that really have one, with no way on.

**Test.** `SourceTopicTest.aHeaderNameThatIsNotUtf8KeepsItsBytes`, which also fails if an upgrade of the client renames the field.

**Cost.** That reliance on the client's insides.

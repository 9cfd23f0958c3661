# console-6: a search for an id showed a stranger's request

**Found by** the tester of the console (a model).

**How it showed.** A search for 47 showed the `erased` row of `GDPR-4711`, and nothing else.

**Cause.** Nothing was said when no person matched.

**Fix.** The page says that nobody has asked to erase that id, and that the rows match by their reference.

**Tests.** `ConsoleJobsTest.partOfAReferenceAndAHeldRequestAreFoundAndNoIdIsKept`.

**Cost.** None.

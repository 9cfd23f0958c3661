# movers-6: a second team's login stalled the first team's import

**Found by** the tester of imports and logins (a model).

**How it showed.** Two patterns each had a login that read only its own topics. The first import raised `import-stalled`.

**Cause.** The newest login went to every import of the source.

**Fix.** A job takes a login only if the source says that it may read all the job's topics. Otherwise a second job begins, with the earlier orders that concern its patterns. The two share `--max-rate`.

**Test.** `SeveralSourcesTest.aLoginReplacesNoOtherWhoseTopicsItCannotRead`.

Refusing the second login would have broken moving one team at a time.

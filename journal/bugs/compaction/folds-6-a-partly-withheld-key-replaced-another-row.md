# folds-6: a partly withheld key replaced another row

**Found by** the tester of compaction (a model).

**How it showed.** A reader without the `quarantine` grant got a guest's record with the clear rest of its key. That was another row's key, so one row was overwritten and another deleted.

**Cause.** Only erased and lost parts of a key were known when a page was served. A withheld part leaves no path in a header.

**Fix.** `PartialKeys` notes the quarantined keys of a page by offset, whether they are sealed or a drill withholds them, and those rows get a null key. Clients see no new header.

**Test.** `PartialKeysTest.aKeyThatIsWithheldInPartIsNull`, and the one after it.

**Cost.** None. Consumers that folded such keys must read the table again.

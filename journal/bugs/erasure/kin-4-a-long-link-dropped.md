# kin-4: a link to a very long id was dropped

**Found by** the tester of whole people (a model).

**How it showed.** A customer's address had 1,200 characters. Her search showed one row with `yes`, so she could be called erased while her signup stayed readable. Everyone else's links on that list became `unchecked`.

**Cause.** An answer has no room for such an id, and counted its event as one with lost values. That is a doubt about links, and not about people.

**Fix.** The answer has the link with an empty id, and only her own row is `unchecked`.

**Test.** `WholePeopleTest.aLinkThatIsTooLongToListIsADoubtAboutItsPersonAlone`.

# panels-10: someone wholly erased in a list got two answers

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** "Is erased" stood above a row that kept tax.

**Cause.** The row was the whole list's.

**Fix.** A person's row has their own state and dates, and says why the list's receipt is in part.

**Test.** `ConsolePurposesTest.nothingIsShownAsKeptOfSomeoneWhoOnlySharesAList`.

**Cost.** None.

# panels-2: a held request for a purpose was shown as never made

**Found by** the tester of the console (a model), in Chromium.

**How it showed.** The page said that nobody had asked to erase her, and the list showed a whole erasure.

**Cause.** Held requests had no purpose in the API, and the page went by the person's own state.

**Fix.** They have one, and the page lists all of a held person's requests.

**Test.** `ConsolePurposesTest.aHeldRequestForAPurposeIsShownAsThat`.

**Cost.** None.

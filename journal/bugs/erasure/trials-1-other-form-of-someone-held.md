# trials-1: including another form of someone held destroyed it at once

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** `4711` was held. `erase 4711 --other-forms include` said that the request was kept, and destroyed the values under `0x00001267`.

**Cause.** An included form was listed as a separate person, and `hold add` looked for none.

**Fix.** The search marks each pair of which only one is held. The command and the API refuse to include such a form, and `hold add` names it. Holding the form unasked might hold a stranger.

**Test.** `FormsTest.noFormIsIncludedWhileOnlyOneOfTheTwoIsHeld`.

**Cost.** `hold add` makes a search after it has placed the holds.

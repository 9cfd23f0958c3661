# ledger-5: a stray comma that emptied the id left a person unerased

**Found by** the tester of the fixes to holds (a model).

**How it showed.** `Lovelace, Ada,,17` was skipped as a row with no id, and `erase` exited with 0.

**Cause.** The fix for operator-3 compared widths only for rows that had an id.

**Fix.** It compares them for every row with more than one filled cell.

**Test.** `IdListTest`.

**Cost.** None.

# operator-3: a stray comma made `erase --file` erase a stranger

**Found by** the tester of the operator's tools (a model).

**How it showed.** An address with an unquoted comma pushed its house number into the column of ids. The cell that was pushed out was empty, so the row passed.

**Cause.** Only filled cells counted towards the width, and with no header there was no check.

**Fix.** In a file with several columns, each row with an id must have as many cells as the header, or else as the first such row.

**Test.** `IdListTest`.

**Cost.** A file that leaves out empty cells at the ends of rows is now refused.

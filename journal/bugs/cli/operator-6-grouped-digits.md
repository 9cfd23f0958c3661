# operator-6: `erase --file` took `12.000` for customer 12

**Found by** the tester of the operator's tools (a model).

**How it showed.** A spreadsheet had marked the thousands, and 12 was erased in place of 12000.

**Cause.** `12.000` is also the JSON number 12.

**Fix.** Such an id in a file is refused, unless `--grouped-digits` says that it is meant.

**Test.** `IdListTest.aNumberWithItsThousandsMarkedIsNoId`.

**Cost.** An option for lists whose ids are written so.

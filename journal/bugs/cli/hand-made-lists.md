# Lists made by hand, and a no-break space in a policy

**Found by** a tester of field reports (a model), who tried files as people save them.

**How it showed.** `erase --file` took `'001017`, `Ada <ada@example.org>`, the header `E-Mail-Adresse`, and `psql`'s rule and `(2 rows)` as ids. A no-break space after a policy's key gave "mapping values are not allowed here".

**Cause.** In one column, every line was an id but for a known English header. The hint about the space looked only at the line where the parser gave up, which is a later one.

**Options.** Stripping the apostrophe or the name would guess, and an erasure can't be undone. More header words would help one language at a time.

**Fix.** Rules and a closing count of rows are skipped, and printed. A first line with no digit or `@`, above lines that all have one, needs `--header` or `--no-header`.
An id with more around it is refused unless `--as-written` is given. The policy's error names the line that has the space.

**Tests.** `IdListTest`, and `GivenPolicyTest.aNoBreakSpaceIsNamedByItsLine`.

**Cost.** A list whose ids are written so needs the option.

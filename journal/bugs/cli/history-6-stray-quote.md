# history-6: a list with a stray quotation mark was taken

**Found by** a tester with a recorded history (a model).

**How it showed.** `erase --file` took `2"` for an id, and left person 2 readable.

**Cause.** The CSV parser accepts a mark inside a cell that is not quoted.

**Fix.** An id with a mark is refused unless the file has it doubled. The same reader took any two first bytes with a certain sum for a UTF-16 mark, and now compares them.

**Test.** `IdListTest`.

**Cost.** None.

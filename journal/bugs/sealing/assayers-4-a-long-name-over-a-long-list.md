# assayers-4: one event of 220 kB took a sealing thread for 22 s

**Found by** the tester of the search for moved ids (a model). The fix for notaries-4 caused it, and no release has it.

**How it showed.** An event lacked one of its people, and had an undeclared list of 20,000 objects with an `id`, under a name of 20,000 letters.

**Cause.** That name was split into words again for each `id`, and read again for each string.

**Fix.** Each name is read once. One that is longer than any spelling of the id is not compared.

**Test.** `RenamedIdsTest.norAfterALongListUnderALongName`, which ran into its time limit without the fix.

**Cost.** None.

# trials-5: `person export` left out an id's other forms, and didn't say so

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** A stream had `4711` and the key `0x00001267`. The export gave one event of two.

**Cause.** It never searched for forms.

**Fix.** Its first answer names those that have keys. Their events are left out, since they may be someone else's.

**Test.** `AssignedPurposesTest.anExportNamesTheOtherFormsOfItsId`.

**Cost.** One search for each export. `migration` now depends on `erasure-api`.

# trials-14: `person export` gave a quarantined event blank, and didn't say why

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** Her damaged order came out as null, called "other people's, or erased".

**Cause.** A quarantined event was counted only if it didn't name her.

**Fix.** It is counted either way, and the command points to `quarantine list`.

**Test.** `AssignedPurposesTest.anExportCountsAQuarantinedEventThatNamesItsPerson`.

**Cost.** None.

# erasure-8: erasing a hexadecimal id dropped a living person's later values

**Found by** the tester of erasure (a model).

**How it showed.** `erase 0x00001267 --other-forms skip` left 4711 alone, and yet her next events in a stream with `as: int32` were stored without their values.

**Cause.** `IdReader` took any hexadecimal tombstone for that of the number with the same bytes. It was meant for streams whose policy had gained `as`.

**Fix.** It does so only at a place that an earlier policy of the same stream read without `as`. A policy can no longer make that change, so an erasure by this release also leaves a mark that it meant that id alone.

**Tests.** `SpellingTest.aHexadecimalIdOfAnotherStreamOrOfALaterTimeIsSomeoneElse`. Two older tests relied on the bug. `personErasedByHexadecimalGetsNoFreshKeyAsAnInteger` now has the earlier policy, and `ErasureTest.aFileIsNotSkippedForSomeoneWhoIsErasedUnderAnEarlierSpelling` uses a key in quotes.

**Cost.** One more tombstone for a hexadecimal id of 4, 8 or 16 bytes. A restored stream has only its last policy, so the old spelling no longer applies there.

# quills-2: after a readmission, a Streams job died at the customer's masked event

**Found by** the tester of [owned-6's fix](owned-6-a-timestamp-chose-a-life-in-silence.md) (a model), which had brought it.

**How it showed.** A stock `count()` with a `--by-key` store reached her event from before the erasure, and got `INVALID_RECORD` at every start.

**Cause.** A masked copy is known by its `shredlog-erased` header, and a changelog carries no headers.

**Fix.** A policy with `known_ids`, as such a store has, drops what is dated in an ended life. Its records take their times from events that their own stream has already judged. A job's topic with a policy of its own still needs `late_writes: drop`, which the refusal names.

**Test.** `LateWritesTest.soDoesItsStoreThoughAChangelogCarriesNoHeaders`.

**Cost.** A producer with a wrong clock that writes straight to such a stream loses a returned customer's values with only the `late-writes` alarm, as in 0.6.0.

# ledgers-6: after a takeover had given keys up, the advice was to delete the only readable copy

**Found by** a model that tested imports, takeovers and estates on real processes.

**How it showed.** One of a backup's files of keys was lost, so a takeover with `--keys-from` left a third of an imported stream's names unreadable. `import-status` printed the command that deletes the source's topic, which had them all.

**Cause.** Only a recovery of key shards told the imports that keys were given up.

**Fix.** A takeover's last edit tells them too, if the ledger has a gap in a key table, or the tables have fewer rows than the restored backup's, or than another's of the same or a later epoch. Every takeover gives slots up, so telling them always would have put a doubt on every import.

A model that fixed the backups saw the same mistake there, and a tester showed it as vaults-1: the cluster could revoke, unasked, a plaintext backup that had the only readable copy. Such a takeover now leaves no note of its source, so no later backup takes an earlier one's place.

**Tests.** `OnlyCopiesTest.norOnceATakeoverHasGivenUpItsKeys` failed without that. `KeyGapsTest.importsAreToldOfTheKeysThatATakeoverGivesUp`, with the loss in the middle and at the end. Both failed without the fix.

**Cost.** The doubt may be needless: the lost keys may be another stream's, or the gap older than the import. The ledger has only the sum of a backup's rows, so one short table can hide behind others that `--survivors` has lengthened.

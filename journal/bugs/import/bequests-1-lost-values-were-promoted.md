# bequests-1: an import was promoted with lost values that its source still had

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) on real processes.

**How it showed.** A sealed import had been compared. The key shards went back to older copies and were recovered. All 50 events were served as `shredlog-lost`, and promotion succeeded.

**Cause.** A comparison stood for ever unless its log went back. It also rests on the keys.

**Fix.** Before a recovery destroys any slot, it has every sealed import's comparison begin again, and counts itself in `KeyLosses`. A checker saves nothing that it found under an earlier count. A lost value then stops the import, as any difference does. No comparison runs after promotion, so `import-status` leaves such a topic out of the command that deletes topics, and says why.
Refusing promotion after any recovery would be simpler, but most recoveries lose no key of a given stream.

**Test.** `ImportedKeysLostTest`, with a stream that lost values, one that lost none, and one that was promoted already.

**Cost.** A table, and a second reading of each sealed import's source. A table whose source has trimmed rows meanwhile may need `--without trimmed-tombstones`. The last step of a recovery needs the controller.
Before the switch to 0.5.0 an older node may save its earlier progress again, so the advice is then given after promotion too.

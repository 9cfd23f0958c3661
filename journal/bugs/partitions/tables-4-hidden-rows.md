# tables-4: a record with an erased key was hidden with other people's values

**Found by** the tester of compaction (a model).

**How it showed.**

1. Under an earlier policy a buyer owned the record key, and a seller part of the value. The buyer was erased, and the stream was migrated to clear keys and compacted. `open` readers no longer got the seller's values, though passes kept them.
2. A pass opened a quarantined record's key, and dropped the row before it. Readers never got that key, so for them the row vanished with no tombstone. After `quarantine destroy`, whether the row was there depended on whether a pass had run.

**Cause.** Pages and passes each had their own rule. Pages hid every record that lacked part of its key, as if the rule for keys had always held. Passes went by keys that readers can't see.

**Options.**

- Serve what is left of the key. Two erased `{"email":null}` are equal, and an erased Avro id reads as 0, so it would overwrite another row.
- Make the record delete the row that it replaced. That takes the key, or a digest of it, after its destruction, which is what an erasure forbids. So an older value stands, and the manual says so.
- Force a pass before `quarantine destroy`. Passes wait for migrations and backups, and this one would delete the last good value for the sake of a broken one.

**Fix.** Both now leave a record out only if its key is erased and it `isWhollyErased`. Pages also leave out one that is wholly lost, which passes keep. Any other with a broken key is served with a null key. A record whose key is quarantined supersedes nothing, as if it had been refused.

**Tests.** `KeylessRowsTest`.

**Cost.** A look at each row's first envelope, in compacted streams alone. Quarantined versions of a row stay until a good one follows, or they are destroyed. What is left of a broken key reaches only `sealed` readers.

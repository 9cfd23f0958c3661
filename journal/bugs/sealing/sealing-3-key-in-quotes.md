# sealing-3: a key that is a JSON string named another person

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Keys from a JSON serializer were `"u-17"`, with the quotes. `erase u-17` said `erased`, and missed the stream.

**Cause.** `IdReader.readBytes` took a key's or header's text as it was.

**Fix.** Once the cluster has switched to 0.3.0, a key or header that is one JSON string names the text that it holds. What was done under the quoted id still applies: its tombstone keeps the person erased, its hold keeps their events and makes an erasure of the plain id wait, and erasing it covers both. `erase` offers it as another form while it has a key.
A strict check fails if every key is in a schema's framing and the policy would name people by the raw bytes.

**Not taken.** Sealing under both ids doubles those people's keys, and hides who has events under the old one alone. Erasing the quoted form of every id doubles the tombstones.

**Tests.** `SpellingTest`, `SpellingsTest` and `FramedDraftTest`.

**Cost.** One more read of the ledger for each request that names people. Such keys take the slower way through `IdReader`. A scrub's filters are made again at the switch.

**What 0.2.0 stored** stays under the quoted id, and is served until the stream is migrated again. The search of amend-4 finds it, and erasures wait meanwhile.
In an upgrade with real processes, the earlier hold and erasure still applied to new events, a later erasure waited, and one more migration ended it.

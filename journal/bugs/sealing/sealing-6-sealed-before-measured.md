# sealing-6: a batch of small Protobuf events stopped each leader

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** 50,000 events of 12 bytes, each with 400 unset booleans, seal to 20 KB each. The leader ran out of memory.

**Cause.** `Preparer` compared the size with its limit after sealing. Every other sealer and masker sized its work by its input.

**Fix.** A scan adds up the least that sealing will add: paths, holes, keys and tags. An append stops scanning and is refused once that passes 48 MiB, and asks the node's budget for more room if it outgrows its own.
Masked reads, scrubs, the backfill and its trial, the audit, exports and backups end a window after 8 MiB of growth, and go on from there.

**Tests.** `CrowdedAppendTest` and `GrowingEventsTest`.

**Cost.** A window that is cut is decoded again. A request that outgrows its room is scanned again, at most four times. A scrubbed batch of such events is still one batch, and each window of it is read from its start, which is slow.

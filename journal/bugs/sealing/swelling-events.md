# Small events that swell: three more ways to run a node out of memory

**Found by** the fixer of sealing (a model), while writing a test that takes such events through every path. The first was seen on real processes, and the others were found by reading.

**How it showed.** `policy check` stopped all three nodes of a cluster with 512 MB heaps, on a stream of a few megabytes.

| cause | fix |
|---|---|
| A check, a draft and an export decode an event to JSON, which repeats a field's name for each value. 100 KB of Avro with long names gave gigabytes. | Decoding stops at 2 MiB and eight times the event's size. An export then shows the bytes, and counts what it decodes toward its page. |
| Unset Protobuf fields and Avro's nulls take no bytes, so 10 KB can fill a tape of 90 MB, on every thread at once. | A process reads one document of over 262,144 values at a time (`VastDocuments`), and such an event ends its window. |
| An erased JSON value's path repeats the names above it, and a window counted three bytes for it. | A window counts 150, beyond eight times the event's size. Appends' limit is as it was. |

**Not taken.** A lower limit on values would refuse what the manual allows. The budget for large events can't be used, since an append has no way to start again under it.

**Test.** `SwellingEventsTest`: seeded JSON, Avro and Protobuf, near each limit and past it, through append, import, check, scrub, fetch, export, backup, backfill and audit.

**Cost.** Events with that many values take turns. A draft learns nothing from the fields of one that it can't decode.

The size of one event's `shredlog-erased` header is [hunch-134](hunch-134-vast-list-of-erased-paths.md).

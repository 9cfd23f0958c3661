# Where an event of history goes

**Problem.** One thread seals and audits an event in about 5 µs, and the main job reports 20 for the background threads. History also takes 350 bytes an event on each replica, and the disk binds. The aims were 13 µs and 300 bytes.

**Result.** The factor is explained, and little of it is waste. Six changes leave about **0.95** of the CPU, so that aim is missed. History's bytes are at their floor, but [live events' were not](live-blocks.md).

The machine is a 32-core Zen 5 virtual machine with no performance counters. The job had 16 of its cores, and the other 16 were full of builds and tests. So **equal builds took 14.1 and 19.4 µs** ten minutes apart.
Profiles are async-profiler's, scaled to the threads' CPU time.

## The factor of four

| µs an event of history | 3M events on 8 cores | 6M on 11 |
|---|---|---|
| As the benchmark reports it | 30.4 | 16.6 |
| For each event that is really sealed | 27.0 | 15.5 |
| Sealing | 5.0 | 4.2 |
| The audit | 5.9 | 4.6 |
| Their key look-ups, and those of the live audit | 0.9 | 0.7 |
| Their reading of files | 1.0 | 0.7 |
| The replaying consumer | 7.6 | 3.3 |
| The audit of live events | 2.4 | 0.7 |
| Searching a stalled consumer's backlog | 1.9 | 0.3 |
| The erasure topic, the patrol, the proof and the pool | 2.3 | 1.1 |
| Live events for each of history | 1.3 | 0.4 |

1. **The count is short,** by 7 to 15%. History includes what was appended before the writers step, and the benchmark divides by the events that it loaded.
2. **Only 40 to 57% is sealing and auditing.** The replayer reads all history and then every live event, until it catches up. That, the live audit and the search grow with the run's *length*, so a slow run looks dear.
3. **The rest is 1.7 to 2.1 times one thread's** 4.2 to 5.1 µs, which is the best of 15 rounds.

| suspect for that last factor | finding |
|---|---|
| The kernel | 14% of the threads' samples, by `perf`. Two thirds of that is interrupts and switches: each wake-up of a live thread evicts an idle-class one. |
| Cold code | 7% of samples are interpreted or in the quick tier. |
| Sibling threads and shared caches | What is left, 1.4 to 1.7. We can't switch siblings off. But decompressing one old event, which is the same native code each time, took 0.39 to 0.56 µs of samples as the neighbours' load changed, and every stage moved with it. |
| Page faults | Two samples of 14,000 |
| Garbage | Allocating had under 1%. Collecting is on other threads, at 0.6 µs. |
| Tables of keys | 5%, nearly all of it waits for memory. Making keys takes about 0.7 µs more, on other threads. |
| Work done again on each replica | None. Each range is sealed once and audited once. The old stream is decoded and scanned three times, by the sealer, the auditor and the replay, at 1.3 µs each. |

## What each change gains

Cells are µs of samples for each event, in two runs in turn. Totals can't show gains this small, but a profile shows each piece by itself.

| change | the piece | before | after |
|---|---|---|---|
| A program keeps 37 layouts, and not 13. After the storm, auctions of five people kept evicting each other's. | Making layouts | 0.15; 0.27 | 0.02; 0.03 |
| The audit reads 1 MiB of a range file at a time, and decodes one block | Opening and reading the file | 0.23; 0.36 | 0.10; 0.16 |
| A stalled consumer's partitions aren't searched for types that another has already shown | The search | 0.05; 0.32 | 0.00; 0.16 |
| Lists of erased paths are remembered by skeleton | Making them | 0.09; 0.17 | 0.05; 0.08 |
| Up to eight pages or parts share a task | Comparing, over decompressing | 1.34 | 1.28 |
| Pools of buffers are stacks. They were queues, so each buffer had left the cache before its turn. | Writing live blocks, over sealing them | 2.25 | 2.09 |

The last two are one pair of runs each, and within the noise. The last pair also differs by others' changes.

| all six | without | with |
|---|---|---|
| Core-µs an event, as reported | 21.3 | 19.4 |
| Samples, in decompressions of an old event | 26.6 | 25.4 |

That is one pair, on a very busy machine. The first three changes, with live blocks, took 15.7 and 15.9 µs against 17.3 and 15.9.

With 200 events a person, keys fell from 5.8% of these threads to 3.9%, and the rest was as before. That was 20,000 people on three nodes that each had every shard, so it says nothing of [loading tables](loading-key-tables.md).

`bench wide --steps migrate` **still misses 0.75** on most shapes. This is one pair, in the servers' CPU-seconds, and bytes are the same. The two best rows ran first, when 0.5.0 had the busier neighbours: its loading took 1.2 times as much then too.

| | `usual` | `tiny` | `huge` | `crowd` | `five_people` | `strangers` | Avro | Protobuf |
|---|---|---|---|---|---|---|---|---|
| 0.5.0 | 31.2 | 31.6 | 14.8 | 19.9 | 23.5 | 42.3 | 25.6 | 26.3 |
| `38ea17e8` | 23.1 | 24.2 | 13.6 | 19.3 | 19.7 | 37.7 | 24.6 | 27.3 |
| Ratio | 0.74 | 0.77 | 0.92 | 0.97 | 0.84 | 0.89 | 0.96 | 1.04 |

## Bytes

One range file of a real run, with 8,632 events and 1.3 envelopes each:

| bytes an event | raw | stored | what could go |
|---|---|---|---|
| Ciphertext | 204.3 | 204.3 | See below |
| Tags | 20.8 | 20.8 | |
| Stored key ids and nonces | 0.3 | 0.3 | |
| Text | 174.4 | 95.6 | 0.8, down to its entropy |
| Digits and record keys | 32.7 | 14.6 | About 3.5, by coding a time against the record's, and a counter as a difference |
| Sizes | 13.3 | 7.0 | About 1.5, with a table for each piece |
| Order, pieces, headers and owners | 26.0 | 3.3 | |
| Blocks' headers and the index | | 0.4 | |
| **All** | | **346.3** | **6, for a new block format.** Not built. |

**Coding personal values before they are encrypted can save 14% of them at most, if lengths are to say no more than today.** A length that depends only on the value's own length must have room for every JSON text that long, and those take about 6.85 bits a byte.
Seven bits can be reached simply, since the control characters that JSON forbids leave codes for UTF-8's sequences. That is 24 bytes an event. The 50 to 80 of a Huffman code would come from telling how ordinary an erased value was.

Those 24 bytes need a record that released readers can't open. A node would have to open and seal it again for each `sealed` consumer, which would then wait for keys as an `open` one does. We did not build it.

## What stands in the way

zstd and libsodium are three tenths of these threads' samples, and no other piece that could be left out is over 1%. The next gains would be [a cipher of our own](cipher.md), at about 6%, and cores that appends don't keep interrupting, at up to 9%.
The replay and the live audit shrink by themselves as the run gets shorter.

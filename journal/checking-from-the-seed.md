# Readers are checked against the seed, record by record

## The problem

The main job delivers 3 million records a second to 300 consumers, and a run counts only if each of
them is right. "Right" depends on time: a person's values must be there until someone asks to erase
them, may be either way while the erasure runs, and must be gone in any read that begins afterwards.
The checker may share no code with the server.

## Options

The figures in this table are arithmetic from the traffic's size. None of the rejected options was built.

| option | cost at full size | what it misses |
|---|---|---|
| Store what was sent and received, and compare afterwards | 1.5 GB a second of received bytes | Nothing, but it doesn't fit the disk. |
| Count and checksum per entity type, as the peer does | Small | Erasures change the bytes, so the expected checksum depends on when each read ran. It also can't say which event differs: the peer has one mismatch on record that nobody could explain. |
| Ask the writer what it sent at each offset | A shared table of 20 million events or more, 10 GB | It believes the offsets in the acknowledgements. |
| **Compute each event from the seed and its offset** | One generated event for each record received, and no memory | It needs one producer a partition. |

## The choice

An event is a pure function of the seed and its number, and a fixed wheel maps numbers to partitions
and offsets. A consumer regenerates the event that belongs at the offset it was given and compares
every byte. The same function says which offsets a filtered consumer should have been given, and which
offset each acknowledgement must name. A lost, repeated or reordered append therefore shows twice.

Several producers on one partition are left to the client tests and the simulation.

## Making it cheaper

At the full rate the checker took five of the clients' cores, and their backlog prolonged every stall of the servers: 2.7 to compare, 1.9 to make the expected event, and 0.6 to check skipped offsets.
Its cache of recent events had a slot of 1 KiB for each event number. So a partition's next event was 49 KiB further on, and profiles and long events, which didn't fit, were made again by each of their readers.

Now the producer's thread keeps what it has generated in a ring for each partition, with a byte for each event's type. A reader that is too late for the ring generates the event, as before. Every byte is still compared.

| samples of 2 ms, at 20,000 appends a second for 12 s | before (two runs) | after (one run) |
|---|---|---|
| The expected event | 470, 442 | 202 |
| Skipped offsets | 169, 121 | 42 |
| Comparing, which now reads 16 records ahead | 709, 493 | 558 |
| All of the checker, as a share of Kafka's own `poll` in that run | 0.57, 0.43 | 0.36 |

Reading ahead gained nothing that these runs can show, and their polls are small. Half of the comparing is Kafka's client decoding headers. A checksum for each event would be cheaper, but is a weaker check.

## When a read begins

A stock consumer fetches ahead, so a record that a poll returns after an erasure may have been read
before it. Timing the poll would accuse a correct server. The checker uses the latest moment that is
certainly not after the fetch: the start of the poll that returned that partition's previous records,
or the moment the event was due to be sent, whichever is later.

That bound is sound but lenient, so each erasure is also followed at once by a read on a new
connection, of an event known to name the person.

## The disk scan

The scan knows no file format. It searches raw bytes and decompresses from every position where a
zstd, gzip, LZ4 or Snappy stream could begin. Before the migration it must find plaintext on three
disks, or its silence afterwards would mean nothing.

Markers carry their owner's number, so that the scan can tell whether one erased person is gone while
others are still in the clear. The number is written twice: among the literals of a compressed stream a
single copy can be cut short and pass for someone else's.

The companion run spent minutes in its scans. The guess was decompression. The profile said
`String.indexOf`, 53% of the samples: on few cores the checker runs without the optimising compiler, and
only that compiler vectorises it. With the C library's `memmem` and reused buffers, 701 MB took 2.8
CPU-seconds instead of 6.3 (one run each, on two cores). Mapping the files would save the copy too, but a
server that truncates a file during the scan would crash the checker.

Finding plaintext at the start says nothing about forms that only sealed events take, and those got a
codec of their own. So a test puts 2,000 numbered markers in a clear field, and requires the scan to meet
every one in plaintext segments, scrubbed segments, range files and sealed segments.

# Compressing pages for consumers

## The problem

Consumers at the tail took 13 kB for each append, and a replay another 570 bytes for each historical event. On `rack` that was 135 of the 245 GB that the servers sent.
A byte sent cost about 6 ns in those machines' tunnel. We put it at 7.5 with TLS and the kernel.

## Codecs

One thread on a busy machine, the main job's opened events, the better of two passes. Each cell is the size afterwards, then ns a byte to compress and to decompress.

| codec | 2 events, 1.1 kB | 16 events, 8.8 kB | 100 events, 56 kB | 600 events, 329 kB |
|---|---|---|---|---|
| gzip, the JDK's at level 1 | 0.61; 25, 7.2 | 0.52; 12.8, 4.3 | 0.51; 11.6, 3.6 | 0.50; 11.5, 3.2 |
| **gzip, libdeflate at level 1** | 0.60; 10, 6.6 | 0.49; 4.8, 3.7 | 0.47; 6.6, 3.3 | 0.47; 7.1, 3.2 |
| gzip, Intel's igzip | 0.60; 11, 6.9 | 0.50; 3.4, 3.7 | 0.48; 2.4, 3.3 | 0.48; 2.2, 3.2 |
| zstd at level 1 | 0.62; 8.9, 3.0 | 0.49; 2.7, 1.3 | 0.46; 2.0, 0.7 | 0.45; 2.3, 0.7 |
| **lz4** | 0.85; 2.2, 0.4 | 0.73; 1.5, 0.3 | 0.69; 1.6, 0.3 | 0.71; 1.2, 0.2 |

So gzip saves about 4 ns a byte for each reader, and pays from the third. lz4 saves 2.2, and pays clearly from the second.

## Which client can read what

zstd is the best on every count, and we don't use it. Release 0.1.0 compressed nothing, so a program that works with it may lack any codec that can be left out, and a client
that gets such a batch throws or stops. Nothing on the wire says which it has. Fetch version 10 is meant to promise zstd, but kafkajs asks for a later one and has only gzip.

| library | always has | may lack |
|---|---|---|
| Java | gzip, from the JDK | The jars of lz4, snappy and zstd. zstd's also needs a temporary folder that can run code. |
| librdkafka | lz4, in its own source | zlib and zstd, which are options of its build |
| kafkajs, kafka-python 2.0 | gzip | They give no name on connecting, so they can't be told from clients that we know nothing of. |

`CompressedFetchTest` runs every stock client side by side, and one Java consumer with those three jars removed. When we sent lz4 to Java instead, that consumer died of `NoClassDefFoundError`.

igzip would make gzip as cheap as zstd, which by this arithmetic is worth about 1.4 microseconds an event on `rack`, most of it in the replay. The only binding that we found is part of a
genomics library, and is for x86 alone. We took libdeflate, which aircompressor ships for ARM too.

## The choice

Each partition counts what its readers of the tail last asked for: a view, types and a codec. The worker that opens a page makes those copies, the most wanted first, and compresses
each that has enough readers and bytes. A copy is compressed alone, after filtering and masking, so neither its bytes nor its size depend on an event that its reader isn't sent.
The erasure check covers it as it does the plain copy. Someone who watches the network does learn from sizes, which the threat model now says.

**A replay is not compressed.** It has one reader, for whom libdeflate costs more than it saves. Sending plaintext history as it is stored was not built either: it is stored in zstd, or in its producer's lz4.

A replay's pages are made and filtered at background priority, but its replies are still encrypted and written by the threads that serve the tail.

## What failed

Readers were first counted for the lane in which their fetch began, twice a second. Idle consumers move to the [quick lane](fetch-lanes.md), whose pages were then made for nobody and left plain: kcat
got no lz4. Counting the lane in which the last fetch ended missed the first burst after a pause instead. The count now changes as each fetch enters a lane.

## Wrong guess

We expected pages to shrink threefold, since that is the benchmark's limit for its traffic. They halve.

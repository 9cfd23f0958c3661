# A fetch waits for memory, so its state is kept together

## The problem

At 150,000 appends a second and 300 consumers, serving took 4.0 of the live load's 8.5 cores. There were 4,840 fetches a second, of 16 partitions each.

| work | cores | floor |
|---|---|---|
| Each fetch, on the loop and on the socket's thread | 0.86 and 0.54, or 290 µs | 0.27, or 55 µs (an estimate) |
| Copying replies off the heap | 0.51 | 0 |
| Socket writes, of 1.9 GB/s | 0.82 | 0.82 |
| Reading and decompressing pages, once for each form | 0.51 | 0.19 |

The profile's time lay in trivial methods, such as `String.compareTo`, `ArrayList.equals` and a getter. Those are cache misses: a consumer's state on one partition was a chain of a dozen objects, last touched a fifth of a second before.

## Flat state

- A consumer's progress on its partitions is found in one array, which is read through before it is used, so that the misses overlap (`ConsumerPlaces`).
- Its latest unwanted stretch is held in fields, and equal routes and wishes are one object.
- A stream is looked up once for a fetch, not for each partition. Metadata tables are found by hash. The check for withheld quarantines ends at once if there are none.
- While gathering, a valid page is checked once a millisecond for everyone. Each reply is still checked against leases and tombstones as it is sent.

The rig is `bench main-job --size machine --events 100000 --live-rate 20000 --server-cores 3`, with the full compiler, for 12 s after retirement. The machine was shared, and other changes lay between the runs.

| cores, over three nodes | before (four runs) | after (one run) |
|---|---|---|
| The loop | 0.40, 0.36, 0.37, 0.40 | 0.24 |
| The sockets' threads, with their writes | 0.41, 0.38, 0.39, 0.46 | 0.42 |

That is a fifth less in all, and far from the floor. The changes were not timed one by one. By the loop's samples, which fell from 1,054 to 542, quarantines went from 141 to 19, finding the state from 168 to about 50, and noting who has passed a page from 91 to 27.
Reading the state through on the sockets' threads came later, and is untimed. The largest items left are releasing each partition's part (198 samples) and routing the consumer twice (135).

## One copy off the heap

| option | verdict |
|---|---|
| Pages in a ring off the heap | A prototype saved 0.3 cores at the full rate, and collections were no shorter. A slow reply's bytes could be overwritten, and erased values stayed in the ring. |
| Pages only off the heap, with counted references | Not built. Every waiting fetch and abandoned answer would have to give its references back. |
| Pages stay on the heap, and the first reply makes a copy that the others borrow | Built (`f3677773`), and removed again. Only a reply that is being written holds a loan. With no room, or after the page has gone, a reply copies for itself as before. |

**It gained nothing,** so "Stop sharing batches off the heap" took it out. The variants took turns inside one cluster, as [the tail's pages](the-tails-pages.md#the-rig) describes.

| cores on the sockets' threads, three turns | shared | each reply copies |
|---|---|---|
| 70,000 appends a second, no TLS | 0.50; 0.50; 0.57 | 0.46; 0.50; 0.53 |
| 50,000, TLS | 0.61; 0.63; 0.61 | 0.58; 0.61; 0.62 |
| 50,000, TLS and gzip | 0.64; 0.59; 0.64 | 0.61; 0.61; 0.58 |

We had taken the copy for 0.26 ns a byte, from a Xeon. On this EPYC it is about 0.1. Most shared batches are under 10 KB, and a loan, with its own buffer in Netty and in the system call, costs as much as copying one.
By the profile at the full rate, where replies are three times the bytes, sharing might save 0.07 cores of 16. That was not timed, and we judged it not worth 270 lines of counted references.

## Other tries

| | result |
|---|---|
| Patient fetches end 12 ms after a beat, when its pages are ready, and so gather once | Kept. The loop took 0.15; 0.14; 0.14 cores, against 0.17; 0.16; 0.17. |
| Metadata rows by hash; leadership asked once for a crowd; batches' headers left unread; a crowd's next fetches started together | Kept, and not timed. Each was 0.01 to 0.03 cores in the profile. |
| TLS wraps 128 KiB at a time, not 16 | No change: 0.60; 0.62; 0.59. |
| gzip for loopback clients too, to see its cost | The sockets' threads saved nothing. Pages took 0.26 cores for 0.18, and the clients 0.8 to 1.0 more. It can pay only in a network's cost, which this rig lacks. |
| Splicing pages into sockets, to spare the kernel's copy | Not built. It is the largest item left, at 0.57 cores of the profile. But it works only without TLS, which a node allows only on loopback, and the kernel would hold opened pages that we could not wipe or reuse. |
| One answer for all consumers that stand alike | Not built: an estimated 0.2 cores at the full rate, for a second way to gather and check an answer. |
| Answers spread over a beat | Not built. A prototype took the append p99 from 120 to 98 ms, for 0.27 cores more. |

Under TLS, the sockets' threads spend 0.16 cores in the kernel's writes, 0.12 encrypting, 0.06 checking answers, 0.06 encoding and 0.11 reading requests.

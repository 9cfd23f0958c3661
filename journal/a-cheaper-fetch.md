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
| Pages stay on the heap, and the first reply makes a copy that the others borrow | Chosen (`SharedBatch`). Only a reply that is being written holds a loan. With no room, or after the page has gone, a reply copies for itself as before. |

**Its gain has not been measured**, with or without TLS or compression. In two tries, at a load average of over 100, the consumers fell far behind. In the second the clients' cores were full and the servers' were not. No earlier build was run beside them.
A small run with TLS got every answer right, but missed the lag gate at 1.5 s, and had five retries after a change of leader. By arithmetic, at the full rate it copies about 3.4 times the appended bytes and wipes as much, where replies copied 20 times.
Under TLS each reply is still encrypted by itself, so expect less there.

Not built: decoding a page once for both forms (an estimated 0.25 cores), and spreading answers over a beat. A prototype of that took the append p99 from 120 to 98 ms, for 0.27 cores more.

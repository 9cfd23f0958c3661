# Serving hundreds of consumers from one opening of the tail

## The problem

300 consumers read about 20 times the append rate between them. Opening events for each costs about
3.3 CPU-microseconds an event (measured here: one reader, 3.07M events, all server threads), which at
3M events a second is 10 cores. And if each append woke every waiting fetch, the node would spend itself
on answers of a few events.

## Options

Only the chosen design was built. The others were ruled out by arithmetic.

| option | why not |
|---|---|
| Open for each fetch | The 10 cores above. |
| Keep each batch's plaintext from when it was appended | Batches hold a few events, so there would be a cache entry and a lease check for each few. It also serves bytes that never came from the disk, and a new leader needs the other path anyway. |
| Make consumers set `fetch.min.bytes` | Consumers are not ours to change. |
| Pages shared by all, made in beats | Chosen. |

## The choice

Between two beats every fetch reads up to the same offset, so all ask for the same page and one makes
it. A filter copies encoded records, and equal filters share the copy. The beat lengthens with the number
of waiting fetches, from 1 ms to 200 ms. Each page carries the ticket of its key look-up, which is checked
just before sending.

## Measured here

Three nodes, 48 partitions, 100,000 appends a second, and 300 Java consumers, two thirds of them `open`
and all but one filtered to 1 type of 16. The machine had 32 cores and a load average near 65.

| | |
|---|---|
| events read a second | 2.0M, and 3.15M while catching up |
| lag, p99, in each 4 s once warm | 230-390 ms |
| worker threads, sealing and opening together | 2.0 cores, against 1.1 in a run with no consumers |
| Kafka socket threads | 1.0 core, against 0.2 |

## What failed

- The tail was first "the last 100,000 offsets". With 48 partitions that was all of a 3M-event history, so
  300 replaying consumers ran at the priority of appends and held 1.2 GB of heap. The tail is now the last
  10 s, and pages of history count four times against a fetch's share of memory.
- A page that could not be made ended that partition's part of the fetch, so a repair of a few milliseconds
  cost the consumer a whole wait. The fetch now tries again after 200 ms.

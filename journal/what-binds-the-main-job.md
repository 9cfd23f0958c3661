# What binds the main job at `machine` size

## Problem

The first aim was 300,000 events a second. [The baseline's runs](baseline.md) reach about 100,000 to 120,000 with every answer right, and
miss two gates: the live load falls behind and never catches up.

## Where the time goes

Medians of three runs on a quiet 32-core machine, with servers on 16 cores. CPU is by thread name over about 200 s, loading and reading back included.

| on the clock | seconds |
|---|---|
| Backfill and audit | 92 to 115 |
| 302 cutovers, one after another | 38 to 76 |
| Retirement | 18 to 37 |

| server threads | CPU-seconds |
|---|---|
| Background: backfill, audit of history and of live events, scrub, replay | 935 |
| Sealing appends and opening the tail | 487 |
| Kafka sockets | 288 |
| Collection | 199 |
| Disk | 179 |
| Raft loops | 145 |
| Network between nodes | 107 |

So all but the background work, which is mostly the live load, takes about 7 of the 16 cores, and the clients take 11 to 12 of theirs. In a fourth run, on a
busy machine, the one disk under all three replicas was writing about 500 MB a second.

## What we know, and what we only suspect

- Measured: nearly half the clock comes after the backfill. A cutover is an audit record, a metadata commit and a wait for every node to
  hear of it. That takes 17 ms on an idle cluster and 100 to 250 ms under this load.
- Measured on a busy machine: the migration's own work is 12 to 15 CPU-microseconds an event, half of it the audit, against about 2.5 for parsing, sealing and opening alone.
- Measured: three eight-core machines take 150,000 sealed appends a second with a median of 13 ms when nothing else runs. The append path alone is not the limit.
- Suspected: each producer has five requests of 32 KiB batches in flight, so it can't keep its rate once an append takes 100 to 200 ms, and
  syncs behind the backfill's writes and key creation may take that long. Not isolated.
- The longer a run takes, the more live events it stores, which is why the disk peaked at 72 to 82 GB.

## What to try first

1. Time an append's stages under this load, to confirm or drop the suspicion above.
2. Put the controller's and the audit trail's syncs in the shared journal, and their messages on the urgent lane.
3. Audit live events from the pages that the tail has already opened.
4. Pace the backfill by the disk's sync time as well as by CPU.

## Wrong guesses

We budgeted 5 microseconds an event from the cost of the cipher and the parser, and took the steps after the backfill to be free.

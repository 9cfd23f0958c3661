# The baseline

Commit `1074746`, tagged `baseline`, does the whole main job, and is the earliest that we measure: at `e92517c` the job ran, but the benchmark
could not find the servers to count their CPU. Later versions are measured against it.

## On one large machine

`./shredlog bench main-job --size machine`: 20 million events of history, servers on 16 cores and clients on the other 16 of an otherwise idle
AMD EPYC virtual machine, without TLS. Three runs of each commit, in turn, each with a new seed. Figures are the median and the range.

| | `1074746` | `590fa48`, a later commit |
|---|---|---|
| Events a second | 99,700 (89,200 to 119,800) | 118,600 (104,800 to 123,800) |
| Events a second for each server core | 6,230 | 7,410 |
| Server CPU-seconds a million events | 127 (111 to 143) | 107 (104 to 113) |
| Whole job | 201 s (167 to 224) | 169 s (162 to 191) |
| Of which the backfill | 98 s (92 to 115) | 100 s (92 to 106) |
| Append p99 | 99 s (77 to 128) | 81 s (58 to 95) |
| 200,000 erasures to `key-destroyed`, mid-backfill | 4.8 s (4.5 to 8.8) | 5.1 s (4.1 to 5.2) |
| Peak memory of all servers | 13.0 GB | 13.3 GB |
| Peak disk | 73 GB | 75 GB |

**No run has a score.** All six got every answer right and had no append refused, but all missed two gates: the live load fell behind its 150,000 appends a second, and
tail consumers lagged by a minute or more. The aims of 300,000 events a second and 45 GB of disk were missed too.

The later commit's rate is inside the baseline's range, so it is not shown to be faster. The host was shared: a run's cores waited between 3 and 554 CPU-seconds
for it, and for each commit the runs that waited longer were slower.

## Where the CPU went

CPU-seconds by thread, median of three runs, over the 200 to 255 s in which the nodes' background threads were busy. That is longer than the timed job, so the
sums exceed its figures.

| threads | `1074746` | `590fa48` |
|---|---|---|
| Clients: consumers | 2,251 | 1,733 |
| Clients: the replaying consumer | 257 | 231 |
| Clients: writers | 162 | 162 |
| Nodes: background work | 1,165 | 935 |
| Nodes: live work | 563 | 487 |
| Nodes: Kafka sockets | 335 | 288 |
| Nodes: disk | 208 | 179 |
| Nodes: garbage collection pauses | 156 | 147 |
| Nodes: loops | 145 | 145 |
| Nodes: sockets between nodes | 112 | 107 |

The clients cost as much as the servers. Cutover and retirement, which seal nothing, took a third to a half of the job's time. These samples don't show which of the two sides
made the load fall behind.

## On two cores

In three runs of `--size small`, the baseline had not finished its backfill 100 s after launch.

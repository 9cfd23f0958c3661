# The first release's figures

These runs were made on builds shortly before release 0.1.0. [The benchmarks](../docs/benchmarks.md) have the method and today's figures.

## The main job

**At `machine` size no run has passed every gate, so there is no score.** Every answer is right and no append is refused, but consumers lag by more than 1 s.
It passes at half size. [The journal](what-binds-the-main-job.md) says what binds it.

Each column has three runs in order, on AMD EPYC virtual machines without TLS. The two `machine` columns took turns on one otherwise idle machine.

| | `machine` at `baseline` | `machine` at `5a18096` | half size at `5a18096` | `small` at `5a18096` |
|---|---|---|---|---|
| Cores | 32, Zen 3 | 32, Zen 3 | 16 of a shared 32, Zen 5 | 2 of a shared 32, Zen 5 |
| Every answer right | 3 of 3 | 3 of 3 | 3 of 3 | 3 of 3 |
| `load_kept_its_rate` | **0 of 3** | **1 of 3** | 3 of 3 | 3 of 3 |
| `tail_lag_within_1s` | **0 of 3** | **0 of 3** | 3 of 3 | 3 of 3 |
| Thousands of events a second | 108, 116, 128 | 116, 160, 129 | 262, 264, 301 | 25, 29, 30 |
| The same for each server core | 6.8, 7.3, 8.0 | 7.2, 10.0, 8.1 | 33, 33, 38 | 12, 15, 15 |
| Server CPU-seconds a million | 129, 113, 106 | 106, 75, 92 | 27, 27, 23 | 65, 55, 53 |
| Tail lag p99, seconds | 92, 83, 72 | 5.9, 1.6, 1.6 | 0.52, 0.60, 0.54 | 0.44, 0.45, 0.46 |
| Append p99, seconds | 92, 83, 71 | 1.9, 0.87, 0.94 | 0.27, 0.25, 0.30 | 0.15, 0.12, 0.21 |
| Append p99 in the best and the worst 10 s of any run (T2) | 18 s, 104 s | 87 ms, 2.7 s | 34 ms, 459 ms | 50 ms, 256 ms |
| The storm, seconds | 7.6, 4.9, 5.9 | 5.0, 4.4, 5.0 | 2.5, 2.3, 2.6 | 1.4, 0.8, 1.2 |
| Peak disk, GB | 74, 71, 73 | 77, 68, 74 | 26, 26, 25 | 2.4, 2.4, 2.4 |

- The two `machine` ranges of events a second overlap, so the rate is not shown to be higher. The first aim is 300,000, in 45 GB of disk.
- The clients differ too. `baseline`'s live producers have `linger.ms` 2 and `batch.size` 32 KiB, against 5 and 256 KiB, which is harder on the servers. Its consumers also spend more on checking.
  It needs `prependGroupId` in `distribution/pom.xml` to build.
- Half size is `--size machine --events 10000000 --live-rate 75000 --server-cores 8`, with all 300 consumers.
- `--secure` was last compared at `05d53be`, in three pairs of `--size small --server-cores 4`. It added 10 to 39% to the servers' CPU and 17 to 55% to the time. On two cores it missed the lag gate.

## The peer

These are all three runs of `./shredlog bench peer` at `40fbf07`, in order, on 16 cores of an otherwise idle 32-core AMD EPYC virtual machine. TLS was off on both sides.

| | Shredlog | the peer | ratio |
|---|---|---|---|
| T1, CPU-seconds a million | 11.6, 13.1, 12.1 | 30.8, 24.4, 26.2 | **0.38, 0.54, 0.46** |
| T1, seconds | 9.9, 13.9, 12.3 | 23.1, 18.2, 19.5 | **0.43, 0.76, 0.63** |
| T2, ms | 449, 300, 437 | 238, 203, 228 | **1.89, 1.48, 1.92** |
| T2, seconds that the migration took meanwhile | 18.5, 21.3, 17.2 | 34.3, 31.4, 28.5 | |
| T3, million events a second | 1.46, 1.41, 1.42 | 1.26, 1.16, 1.23 | **1.16, 1.22, 1.15** |
| T4, CPU-seconds a million | 1.89, 1.78, 1.97 | 7.80, 7.74, 7.20 | **0.24, 0.23, 0.27** |

Shredlog's time in T1 also depends on the disk. All three replicas share one, and write 8 GB at about 1 GB a second; that machine's disk sometimes slowed to 450 MB a second.

## The keepers

A local cluster of three log nodes and four keepers, with 6 million keys and no other load, erased in random order over HTTP. One run at `5a18096`, on 8 cores of a
32-core AMD EPYC VM whose other cores and disk were busy. The first row includes warming up.

| erased before | one person to `erased`: median, worst of 41 | 200,000 to `erased` | CPU of all four keepers for those |
|---|---|---|---|
| 0 | 43, 707 ms | 2.7 s | 5.3 s |
| 1.0M | 26, 30 ms | 2.0 s | 4.0 s |
| 2.0M | 18, 25 ms | 2.9 s | 5.3 s |
| 3.0M | 22, 80 ms | 2.5 s | 5.4 s |
| 4.0M | 28, 188 ms | 2.2 s | 4.8 s |
| 5.0M | 20, 114 ms | 2.7 s | 4.7 s |

All 26 storms took 1.5 to 3.5 s, and a keeper's pages, dead ones included, at most 254 MB after one. A storm costs more the more pages it touches, up to one for
each 256 keys. [keys.md](#keys) has one among 45 million, and [the runs on many machines](first-release-at-scale.md) one during a migration. To repeat it, in about two minutes:

```
mvn -q -Dquick -DskipTests -pl testing/acceptance -am package dependency:build-classpath -Dmdep.outputFile=target/classpath
java -Dshredlog.root=$PWD -cp "testing/acceptance/target/test-classes:$(cat testing/acceptance/target/classpath)" \
  io.shredlog.acceptance.erasure.ErasureSpeed 6000000 26
```

## Keys

CPU time a person, among 3 million on 12 nodes, in random order and batches of 15,000. `KeysSpeed`, in the `keys` module's tests, runs all the nodes on one
thread of the simulator, so these cover every replica and the simulator's own work, but no real disk or socket. They are the range of three runs, on a 32-core AMD EPYC VM
whose other cores were busy, with JDK 25 and huge pages.

| work | time |
|---|---|
| Make a key, and open it, on three replicas | 4.1 µs |
| Find a key for bulk work, mostly on another node | 320-650 ns |
| Confirm that a key exists, past the cache | 550-570 ns |
| Prove a shard's table, for each row | 200-220 ns |

`./shredlog bench registry` gives 45 million people keys on three local nodes, so each holds them all. It then kills and restarts the nodes, starts
the main job's live appends at once, erases 200,000 people, empties one node's disk, and reads every event back. It needs 20 GB of memory. This is one run at `5a18096`, with
`--server-cores 12` and 150,000 appends a second. Its clients had four more cores of an EPYC virtual machine whose other cores and disk were busy.

| | |
|---|---|
| Making the keys, through the Kafka port | 29 s |
| Restart, until the shards answer | 11 s |
| Append p99 from cold, first five seconds | 504, 438, 95, 41, 59 ms |
| The next eleven seconds | Ten at 36 ms or less, and one at 60 |
| 200,000 people `key-destroyed` | 3.5 s |
| Worst second's append p99 meanwhile | 70 ms |
| An emptied node has its replicas on disk again | 5.1 s |
| Largest node, resident, with 3.3 GB of key tables | 6.0 GB |

The cold figures include a cold JVM. A cluster in which most nodes have no replica of a shard makes a call for each miss, which these don't show.

The stored forms are in [formats/keys.md](../docs/formats/keys.md).

## An import

Once its code is compiled, an import that seals and syncs is faster than MirrorMaker 2, which does neither. A fresh cluster's first 8M events are slower, by about a fifth, and
the comparison that promotion needs adds half as much time again.

| thousand events a second, three rounds | cold | warm |
|---|---|---|
| Shredlog: sealed, into three replicas that sync | 431, 456, 646 | 933, 835, 949 |
| MirrorMaker 2 (4.3.2, 12 tasks), into three brokers that don't sync | 584, 550, 624 | 714, 608, 761 |
| Shredlog: until also compared with the source | 349, 362, 470 | 602, 573, 628 |

The topic has 8M generated events of about 500 bytes, about 800,000 people, in 12 partitions, compressed with zstd. "Cold" is a fresh cluster's first copy, timed from
its first event. "Warm" is its next, in which every key is made anew. The systems took turns, at commit 5a18096, and each shared eight cores and one disk with the source.
The machine is a 32-core AMD EPYC VM whose other cores were busy, so like runs differ by up to a half.

```sh
taskset -c 0-7 testing/acceptance/import-speed -Dsystems=shredlog,mirror     # 5 minutes, and 14 GB of disk
```

## The control plane

The table is from `5a18096`. Messages are those sent and received. Simulated machines have no limit of CPU or bandwidth, so divide by your own.

| on the busiest machine | 10 | 100 | 300 | 1,000 log nodes |
|---|---|---|---|---|
| Idle: messages a second, controller | 240 | 940 | 2,300 | 7,000 |
| Idle: messages a second, keeper | 260 | 1,300 | 2,700 | 7,000 |
| Idle: messages a second, log node | 180 | 320 | 340 | 330 |
| Connections, controller or keeper | 54 | 324 | 924 | 3,022 |
| First start: MB sent by the controller | 0.2 | 2.9 | 11 | 43 |
| Creating the stream: MB sent by the controller | 1.3 | 6.3 | 16 | 37 |
| Ten erasures a second: messages a second, keeper | 1,200 | 3,600 | 6,800 | 8,600 |
| 200,000 erasures: MB sent by a keeper | 70 | 174 | 174 | not run; 20 for 20,000 |
| Every disk reports a scrub: MB sent by the controller | 0.1 | 2.1 | 6.0 | 21 |
| One cutover: messages, controller | 46 | 102 | 126 | 200 |
| Simulated seconds to start | 0.2 | 0.6 | 0.9 | 2.1 |
| Simulated seconds until every leader is known, after losing a tenth of the nodes | 1.2 | 1.4 | 1.4 | 1.5 |

## Fail-over

These are three runs at 150,000 appends a second (`5a18096`), on a local cluster with 11 Zen 5 cores and clients on 5 more, without TLS. Each had every fault below, and none of its
14.9 million events was lost or repeated. Each log node led a third of the partitions and one key shard. The cut was a routing rule in a network namespace.

| fault | longest gap in each run, seconds | partitions affected |
|---|---|---|
| A log node is killed | 1.73, 1.64, 1.58 | Only those that it led |
| It is frozen | 2.01, 2.07, 2.01, which is the producers' time limit | The same |
| It is cut off | 2.01, 2.02, 2.03, likewise | The same |
| The keepers' leader is killed, or frozen | None over 0.2 | |
| A node returns, and leads again | 0.27, 0.26, none over 0.2 | |

The other partitions use the lost node's key shard too, and have no gap of over 200 ms, since their keys are warm.

## The physical limit

In a profile of 0.1.0's T1 on a faster machine, zstd, lz4, the cipher, and the files and shipping for three replicas take 3.3 CPU-seconds a million by
themselves, a fifth of the peer's whole cost there. In T3 Shredlog's client alone takes a third of the CPU that the peer takes in all, so servers that cost
nothing would be about three times as fast as the peer.

## Memory

A log node without a key shard has `memory_mb: 2048` by default. Three such nodes peaked at **1.68 to 1.75 GiB** resident in a main job that passed every gate. It had
6 million people, which is more than either key cache holds. That is one run at `5a18096`, over TLS, with every process on 16 cores of an EPYC virtual machine. Its
[inventory](../docs/operations.md#the-inventory) gave each log node `cores: 4`, and put the key shards and controllers on three other nodes.

```sh
./shredlog bench main-job --size machine --events 6000000 --people 6000000 --live-rate 100000 --consumers 100 \
  --profile profile.yaml --yes --workers $WORKERS
```

The nodes of `local start` also hold key shards, so they have 4,096.

## Every feature

These are single runs at `5a18096`, with servers and clients on 8 cores of an EPYC virtual machine whose disk was shared.
A repeat can differ by half, and a step of under two seconds threefold.

| seconds | 10,000 events | 500,000 | 5,000,000 | servers' CPU-seconds a million, at 5M |
|---|---|---|---|---|
| Append, sealed | 0.09 | 0.9 | 7.3 | 6.7 |
| Read, `open` | 0.05 | 0.3 | 3.2 | 2.6 |
| Read one event in a hundred | 0.05 | 0.2 | 1.3 | 1.6 |
| Read `sealed`, and open with one `SealedReader` | 0.3 | 1.6 | 14.4 | 2.5 |
| `person export` | 0.7 | 0.9 | 1.7 | 1.6 |
| `backup create`, to a folder | 1.1 | 1.4 | 3.7 | 2.1 |
| `local restore`, with the new cluster's start | 4.2 | 6.3 | 13.9 | 9.8 |
| Kill every process, restart, and read everything | 8.0 | 8.0 | 9.5 | 7.9 |
| `erase --file`, a fifth as many ids, just after that restart | 4.9 | 4.4 | 7.6 | 4.6 |
| Append, plaintext | 0.06 | 0.5 | 3.7 | 3.0 |
| `policy check` | 0.8 | 1.2 | 1.8 | 1.8 |
| Erase a tenth of the people from plaintext, by a scrub | 1.0 | 3.0 | 19.1 | 11.4 |
| `migrate run` | 1.3 | 2.2 | 7.5 | 10.5 |

The step `migrate` also gives the bytes an event that sealed history takes on one replica. With `--scale 0.3`, the build of `40e42db7` stores 327 for `usual`, 48 for `tiny`, 667,000 for `huge`, 43,700 for `crowd`, and 323 to 345
for the other shapes. That is 0.62 to 0.85 of what release 0.1.0 stored. The steps `read_history` and `filter_history` read that history back.

For a million events, `policy suggest` takes 2.2 s, and ten consumers at once 3.1 s. Four consumers with `OpeningDeserializer` take
56 s, since each uncached key is a call to the cluster. `stream list` takes 0.3 s. The largest process held 2.4 GB at 500,000 events and
2.8 GB at 5 million; it is a log node with a key shard.

| events a second | events | append | read | migrate |
|---|---|---|---|---|
| `usual` | 1M | 474,000 | 1,364,000 | 306,000 |
| `tiny`: 100 bytes | 3M | 1,355,000 | 3,431,000 | 1,117,000 |
| `huge`: 1 MB | 500 | 654 | 2,107 | 342 |
| `crowd`: 1,000 people in 60 KB | 2,000 | 2,770 | 7,606 | 1,117 |
| `one_partition`, with one client | 1M | 278,000 | 512,000 | 362,000 |
| `thousand_partitions` | 1M | 405,000 | 1,610,000 | 134,000 |
| `one_by_one`: one record a request, from 12 producers | 50,000 | 10,600 | 576,000 | 55,000 |
| `five_people` behind nine events in ten | 1M | 787,000 | 801,000 | 498,000 |
| `strangers`: nobody appears twice | 1M | 472,000 | 1,564,000 | 289,000 |

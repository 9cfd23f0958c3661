# A backfill that takes what is left

## The problem

The main job's score had stood at about 8,000 events a second a core for three releases. A loaded cluster gave the migration a fifth of its cores. [The throttle](leaving-room-for-appends.md) held it back whenever appends were slow,
and they were often slow without it, so it sat at its floor for up to 20 s. With no throttle, five of sixteen cores stood idle, waiting for the disk.

Runs below are single ones on a shared 32-core virtual machine, at about half of `--size machine`, unless they say otherwise. Only settings that took turns within one run are comparable.

## Cores

| option | |
|---|---|
| Steer by appends' latency, as before | Deleted. It can't tell the migration's harm from anything else's. |
| Priorities alone | Chosen. Idle cores fell to 0.2 to 0.4 of nine. |
| A limit under a container's quota | Kept, as `CpuQuota`: a quota counts idle threads, and stops all threads once it is spent. It is tested against a model, and has not met a real quota. |

Short steps that others wait for have their own threads, `chores`: files, and answers about bulk keys. They used to queue with appends.

**An idle thread's reads are idle too.** Linux gives a thread of the idle class the disk's idle class, and `mq-deadline` then holds its requests while any other is in flight, for up to 10 s.
Beside three writers, an ordinary thread made 1,687 direct reads in a second, and an idle one 4. So every miss of the page cache could stall a task, and a real history is never in the cache. Those threads now ask for the ordinary class.

**Which priority?** The live load spends whatever it is given on smaller batches, so priority costs the backfill more than the cores that appends need.

| heavy work, switched every 2 s | nine shared cores: the backfill's cores; append p50/p99, ms | twelve, [dealt out to the nodes](bulk-work-and-pauses.md) |
|---|---|---|
| The idle class | 2.0; 56/136 | 3.2; 28/121, with most of the storm |
| Nice 19 | | 4.8; 44/138 |
| Nice 10 | 3.2; 99/281 | 4.6; 38/106 |

A second run on the twelve gave the idle class 3.7 cores at 28/96, and nice 19 4.0 at 37/144. So with cores of its own a node loses little by the idle class, which stays.

**Tasks.** Three a core were too many on one machine, where each then took over a second, and too few where a round trip takes 70 ms. A node now opens slots while its background threads lack work, and closes them while steps queue
for those or for the disk. Audits come before sealing. They used to wait until every partition had had a range sealed, so the disk was full and idle by turns.

## The disk

| a range of 8 MB, on each replica | before | now |
|---|---|---|
| Writes | Through the page cache, at up to 4.5 ns a byte for its fresh pages | Direct, at 0.15 |
| Syncs of the file | One for each 2 MB, and one more for the index at its sealer | One |
| Syncs of its folder | One | One |
| Reads | From the cache, until the audit | From the node's memory, until the audit and its last peer's copy |

History costs the disk 1,065 bytes an event at full size, which is its 355 on three replicas and so the roofline.

**Our first pace was not enough.** It gave the disk two writes of 512 KiB a node, and rested once 2 MB took 60 ms. At full size the disk gave 1,200 MB a second in bursts, and then 400 to 500 for 20 s, of which the live load needed 420.
Appends' p99 was 450 to 800 ms in exactly those seconds. Reads also rose from 30 to 110 bytes an event to 320 to 400. We could see three causes in the code, and changed them all at once:

- Tasks that waited for the disk left threads idle, so more slots opened, and their files pushed each other out of memory.
- A range is sealed once two replicas have it, so third copies fell behind, and were fetched after the audit had evicted them. Copies now get four turns in five.
- The patrol read 8 MB a second on each node. It now reads only what its six hours need, while files are being written.

`DiskPace` now steers by what it protects. While appends' syncs take over 15 ms, or twice what they took before the backfill, the rate falls by a quarter every tenth of a second. It never goes below 10 MB a second.

At full size, three runs with this pace passed every gate, with lag of 680 to 946 ms. Five of the six before it had missed. But they scored 6,510, 8,136 and 9,265, so **no gain in the score is shown.**
The disk's slow spells last 12 to 30 s and take about 270 MB a second of fresh blocks, of which live events need 210. In its quick seconds history ran at 20,000 to 27,000 events a second a core.

**Not built.** The disk's idle class for range files would need no pace, but only some schedulers honour it, and the trial above shows that it starves outright. Direct reads of the old stream would add to the disk's load wherever that is cached.

## What binds now

On a quick disk, cores do. Twelve of them, with 70,000 appends a second and 8 million events, scored 23,600 with every gate passed and appends of 36/340 ms. An event cost 11.7 core-µs of background work against a roofline of 4,
2.3 of shipping and 4.7 of compiling. It read 19 bytes from the disk.

About 1.3 of the twelve stood idle, where shared cores had left 0.3. We guessed that Linux stacks such light threads. Twice as many, with more tasks in hand, took 23.1 s against 23.5 and left as much idle.
Holding each to one core left 1.04 against 1.08. The commit "Try two idle threads a core, with more tasks in hand" was reverted, and [the cause was found later](what-a-short-run-wastes.md#idle-cores).

## Stragglers

At 300 nodes the last 1% took 27 s. Sealing and audits each had a borrower, so each learnt alone that its node was slow, and a lent range's pages waited behind the starved work that they were to replace.
A node now has one borrower, reads those pages as chores, and hands a range over after 7 s. While its four lenders refuse, it replaces one every 2 s, so any idle host is found in time.

We first handed over after 5 s. That raced with an idle replica's repeat, which begins then and needs no copy.

On 36 real machines nothing was starved, but the slowest took 2.3 to 4 s a range and the quickest 0.8 to 1.9. They ended 22 s apart, and nothing was lent, since a node borrowed only from 5 s. It now borrows from 2 s.
None of this has been timed on many machines.

## Two cores

**`--size small` still misses the gate on lag.** The live load fills both cores before the clock starts, with some 30 threads runnable, and the backfill gets a tenth of them.
We could run it only on a host so busy that the build with the throttle had a median append of 350 ms, four times its usual. The runs of each group were made side by side, with the priorities set as the clock started.

| | seconds | append p50; lag p99, ms | the storm, s |
|---|---|---|---|
| With the throttle | 122 | 348; 3,949 | 9.1 |
| **With none, and background work at nice 6** | 112 | 385; 3,703 | 16.0 |
| That, with the compilers at nice 0 | 111 | 391; 4,719 | 13.2 |
| Background work at nice 3 | 94 | 502; 4,915 | 17.8 |
| At nice 0 | 111 | 4,751; 30,147 | 35.3 |
| A later build, as it is | 137 | 375; 5,472 | 13.1 |
| That, with keepers at nice 0 in place of 5 | 154 | 330; 3,244 | 6.3 |
| That, with background work and the optimising compiler at nice 12, or idle | Unfinished after 190 | | |

With background work at nice 10 and the compilers at 8, on that busy host, a first range took 42 s, so small nodes keep nice 6.

We expected longer rounds to make the live load cheaper. Forcing 64 or 128 ms, with up to 32 between syncs, changed no thread's share. So what fills the cores does not go by the number of appends' rounds.
The four keepers take a fifth of them, spread over every thread, and the clients a quarter. The keepers' steady traffic is where to look next, and then their niceness, on a quiet machine.

# Making the benchmark say what binds

## The problem

The main job's score stood at about 8,000 events a second a core through three releases. Three sets of prototypes each gained a quarter alone, and nothing when merged, while five of 16 cores stood idle.
The benchmark reported only the servers' total CPU. It took scripts outside it, and a run with the data in memory, to find that the disk was the first limit.

## The options

| where the figures come from | for | against |
|---|---|---|
| The nodes' own metrics | They could name what a task waits for | An older build has none, so two builds can't be compared. A node can't see its host or its disk's queue. |
| A profiler | Stages within a thread | It slows the run, and needs a native library. |
| **Linux's counters, by threads' names** | Any build, on any machine with a worker | Sealing, auditing and the replay share threads, so they are one stage. A sleeping thread doesn't say what it waits for. |

We chose the last.

Linux doesn't know a JVM's pauses. The launcher turns off the JVM's shared counters, and a log turned on later with `jcmd` is written by the thread that ends the pause.
So the benchmark starts servers with an asynchronous log of safepoints, through `JDK_JAVA_OPTIONS`, and finds it among each one's open files.

Two things went wrong at first:

- The first look at a thousand threads was slow, and fell inside the count. It showed 0.85 cores of `other` work in a 5 s sample. The count now begins at the second look.
- A disk's best second is no limit if the disk was half idle. It gave 693 MB/s for a disk that writes about 1,200. Bytes for each *busy* second gave 1,330.

## The limit

The limit is the longer of the cores' and the disks' time, and 3 ms for each consumer's cutover, which is one commit. Retirement counts as nothing.

| | cost | how it was found |
|---|---|---|
| An event of history | 4 µs | A clean-sheet pipeline on one quiet Zen 5 core sealed and audited the main job's events in 3.5 µs. Direct files and two sends are estimated at 0.5. |
| A live event | 18 µs | At 150,000 a second, decompressing, sealing and compressing were measured at 1.2 cores. Sockets, checksums and syncs are estimated at 0.6, and twenty deliveries of each at 0.9. |
| Disk | A sealed event, once on each replica | The run's own range files give the bytes. Live events are counted the same. |

The limit is generous to the hardware. A core in a full machine is about a third slower than a quiet one, and TLS and the network count as nothing.

# A cutover by the millisecond

## The problem

At `machine` size, 302 cutovers took 7.0 s of a run of 31, with five cores idle. [One round trip](a-cutover-in-one-round-trip.md) had promised 4.7.

## Measured

We put temporary marks along the path again. Each column is one run of `--size machine --events 400000 --live-rate 70000 --consumers 300 --server-cores 10`, on a machine whose other cores and disk were busy. Cells are mean/median ms.

| | before | with the delta file |
|---|---|---|
| From the client to the handler | 1.6/0.9 | 1.8/0.9 |
| Reading the request | 1.4/0.9 | 1.2/0.6 |
| The clock check | 2.5/1.5 | 3.1/1.7 |
| Drawing up the change | 2.0/1.3 | 1.4/0.8 |
| The commit, there and back | 5.4/3.4 | 5.9/3.4 |
| The status | 0.8/0.6 | 0.6/0.4 |
| The answer, until the client has it | 4.1/1.0 | 3.7/1.1 |
| **An `open` consumer's, mean** | **17.8** | **17.6** |
| What a `sealed` one adds, mean | 14.1 | 7.0 |
| **All of them, s** | **6.8** | **6.1** |

**Every mean is about twice its median.** A cutover passes through some 17 threads, and each may wait for a core or a pause. So most of what an `open` one saved in work was lost in that noise.

## What changed

- **`DeltaFile`.** For a `sealed` cutover each keeper encoded its whole image of 190 KB, in 4.7 ms, and replaced the file with two syncs and a discard. It now appends the change, with one sync.
  A damaged last record looks like a torn one. So only `Handover` uses the file, since it needs every keeper's word, and a takeover reads half of them. The path that needs only most still writes the image whole.
- The status was worked out twice, and listed the consumers four times in each. A `sealed` cutover now makes it while the keepers save.
- A request on the same connection as the last no longer reads `/proc/self/status`.
- **A clock check of its own.** A change waited for the round under way and then for the next, which [a slow beat](a-slow-beat.md) can put off by 16 ms. It now starts one at once, on its own thread.
  Two later runs of 6 and 7 million events took 13.7 ms a cutover without this and 12.4 with it, but had 100 and 200 consumers, so that is no clean comparison.

At full size, runs just before these changes took 5.3 to 6.7 s, and runs after them 3.0 to 5.4. Those were on other hosts, with other changes between them. With the clients short of cores, a last run with ten cores and 300 consumers took 6.8 s again.

## Tried

- **Compiling a method after 32 calls, and not 256,** since 300 cutovers run mostly in the interpreter. They took 4.9 s against 6.1. But the commit's wait for the disk fell in the same proportion, so it may have been the machine. Not kept.

## Not built

- **The clock check beside the commit** would save 2 ms. But a paused node could then make a change for a user who had been revoked.
- **Proving the keys during the cutovers** would save 0.5 s, and miss a key that was lost in between.
- **Zeroing the old stream's blocks in the file system, and freeing them after the clock.** Deletion goes at the pace of the disk's discards, which is 3.7 GB/s at best here and 1 to 1.6 in its slow spells.
  But on such a disk the plaintext is gone from the device when retirement says so, and it would no longer be.

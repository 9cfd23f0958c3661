# The stand-in on 128 cores, and through faults

## The questions

1. **Does the stand-in pass every gate in two minutes on 130 server cores, and if not, what binds?** Release 0.1.0 took 118 s on 236. One machine can't say: the run needs about 600 GB of disk, and its clients alone need three times our cores.
2. **On that layout and load, do the promises hold through each kind of fault, and what does each cost?** No run on real machines has lost some for good, killed leaders in the storm, or restored a backup.

The smallest layout that holds the data on 24 GB disks has 32 log nodes. They get three cores each. Six key-shard machines have four, and four machines of two hold the keepers and controllers. That is 128.
The clients have sixteen machines of six cores.

# bequests-7: sound keys behind a damaged file are given up

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator.

**How it shows.** A file in the middle of a shard's keys is missing. A takeover keeps only the rows before it.

**Cause.** A table has no gaps. Backups, survivors and the ledger all take a shorter table for a prefix of a longer one, and the slots that are destroyed are one range past its end.

**Why it is open.** A fix needs rows that stand for lost ones, and their slots destroyed one range at a time. That is a new format for key shards, and was not tried.

**Test.** `TakeoverTest.norTheLaterChunksOfItsOwnShard` is expected to fail.

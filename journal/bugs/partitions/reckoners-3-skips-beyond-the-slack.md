# reckoners-3: a stream that was made again reused offsets that a recovery had reached

**Found by** the tester of the core (a model), on real processes.

**How it showed.** The cluster had met 32 old disks. A partition was recovered and took events. Its stream was deleted while it had no leader, and made again. The new events got offsets that had been used, so a consumer that kept its position missed them.

**Cause.** A recovery's number is at least the count of old disks that the cluster has ever met, and it skips 10^12 for each step of that number. A deletion allowed a silent partition 32 skips, as if each recovery made one.

**Fix.** `FinalOffsets` adds the highest number that any of the stream's recoveries was given, or the count of old disks if that is more. The 32 are left for what is on no record.

**The same elsewhere.** A partition that is begun again after a restore from images skips by that count itself. A takeover goes by the skips that nodes have told the keepers of, so it could still miss one of over 32 that was made just before the cluster was lost. That was only read.

**Test.** `FinalOffsetsTest`.

**Cost.** Such a namesake begins further on.

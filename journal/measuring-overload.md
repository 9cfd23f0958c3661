# Measuring overload

**Problem.** A cluster should keep 90% of its best rate when offered twice that, answer a quiet client within 1 s, and be normal 10 s later. [A tester's burst](bugs/partitions/load-2-burst-drowned-in-its-retries.md) had shown a collapse, and nothing measured it.

**Design.** A minute at twice the rate leaves a minute's backlog in the producers, so no server could be normal 10 s later. `bench overload`'s producers therefore keep 5 s of events, which is past their 3 s limit for a request, and give up the rest.

| one run each, 4 server cores | best before; after | offered | acknowledged | quiet p99, ms |
|---|---|---|---|---|
| Twice the first best rate, with up to 128,000 in flight | 82,000; 168,000 | 164,000 | 160,000 | 586 |
| Four times, with up to 256,000, and a longer warm-up | 96,000; 151,000 | 384,000 | 174,000 | 606 |

**Wrong guess.** The first run passed every gate and showed little: the rate doubled as the servers warmed, so the flood was no flood. A gate now demands twice the higher of the two best rates.
In the second, the flood beat the best rate, probably because full buffers make larger batches. So that gate is a weak one: it shows a collapse, and not a loss of a tenth. The p99 before the flood is also of half-warm servers. 0.3.0 was not run.

**The alarm.** `overloaded` goes by acknowledged appends that took over 1 s, in 15 of 20 half-seconds. A queue's length would miss a slow disk, and counting refusals would repeat every outage's alarm.

**The soak's heap.** It grew by 27 MB over 287 migrations. Histograms before and after 12 more streams were made, migrated and deleted showed one compiled policy left for each, in a cache that was emptied only at 1,024. Policies now go after one to two minutes without use.
They are a small part of that short trial's growth of 3.5 MB. Most was byte arrays, whose owners we did not trace, and the long soak was not repeated. `MissingSchemas` still keeps a small entry for each stream.

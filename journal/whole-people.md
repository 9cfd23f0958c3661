# Erasing a person, and not an id

## The problem

`erase 1005` said `erased` while her signup by email and her logged-out clicks stayed readable. It also destroyed the only events that linked them. A new user's trial put this first among the reasons not to adopt Shredlog.

## The options

| option | verdict |
|---|---|
| An index of links | Not built. It is personal data with its own erasure, rebuilds and backups, and its lag would hold erasures up. |
| Rows in the key shards | Not built. An append would need another commit, and history a search anyway. |
| **Search, review, then erase those ids** | Chosen. A link is a sealed event, so it dies with her key. No append, table or backup changes. |

The search is [the export's pass](exporting-lists.md) with another thing to keep. A first pass opens the listed people's events. A second opens everyone's linking events, because a rival's claim is under the rival's key.

Three choices removed mechanisms:

- **The evidence only grows.** It is sets, least times and greatest times. So an answer may be taken twice, and resuming, catching up, a changed policy and a takeover are all the same thing: read some places again.
- **A `yes` counts only beside the doubts that it was given for,** which are in its own row. We first meant to remember what the file had last shown. But then a spreadsheet that was still open could save an old `yes` over a new `?`.
- **Anyone who has been readmitted is a doubt.** The design ignored links from before an id's last erasure. That trusts events' timestamps, and fails silently in both directions.

## Where we left the design

- It omitted ids with no events, to save room in the ledger. But an id whose events have expired still has a key that opens them in backups, and consumers need its notice. They are erased.
- It deleted her rows after the erasure. Then the command could not be run again, nor a skipped doubt be settled later. The officer deletes the folder.
- A link to the text `17.0` would have erased customer 17, since that is what an operator means by it. It is a doubt.
- An erased Avro number is 0, which would have been a link to customer 0. `LinkReader` heeds the list of erased paths.
- A transaction that is open during a search commits below the offset where the search ended. So a search goes on from the stable end.

## What went wrong

- A folder that was searched in one cluster kept its verdicts in another, if a stream there had the same name and links. A link's name now has its stream's id.
- Someone who was active only in a stream with no policy passed for inactive. Everyone is now `unchecked` while there is one.
- The first drafts had no links at all. A draft leaves ids clear, and a link with two clear ends would outlast her erasure. It now seals her id there, and says so.
- The first recorded history passed while nearly all of its other erasures were being refused for want of `links`. Only its counts showed it: no life had ended.

## Figures

Three nodes and four keepers on 16 cores, with a shared disk. The events have up to 170 bytes, one of a million people and 12 partitions, and were sealed as they were appended. Nine in ten are links, which is near the worst case. There were two sessions, each with a new cluster. Times are the whole command's, and CPU is the log nodes', for each event of the log.

| history | people | `person find` | µs an event | `person export` | µs an event |
|---|---|---|---|---|---|
| 4 million | 1 | 1.4 to 2.3 s | **2.6 to 4.6** | 0.6 to 0.9 s | **0.5 to 0.8** |
| | 500 | 1.6 to 2.1 s | **2.6 to 3.6** | 0.9 to 1.3 s | **0.5 to 0.9** |
| | 200,000 | 17 and 21 s | 9.3 and 10.8 | 19 and 21 s | 4.4 and 4.5 |
| 200,000 | 1 | 0.9 to 1.6 s | | 0.6 and 0.7 s | |
| | 500 | 0.9 to 1.1 s | | 0.8 and 0.9 s | |
| | 200,000 | 7.3 s | | | |

The aims were 8 µs for a search and 2 for an export. **A list of 200,000 misses both.** With its addresses it has 394,000 ids, and a pass takes 250,000, so everyone's links are opened twice. Its export writes a fifth of the log, at about 20 µs for each such event. A profile spreads that over reading and opening, masking, decoding at the node that relays, writing the answer, and unwrapping keys, none with more than a fifth. We did not make the export cheaper: it is lower than [before](exporting-lists.md) on other data. `erase --people --dry-run` of that list took 26 and 28 s.

**Appends.** No code on their path reads a link. These are from `SealingSpeed` with `scanLive`, in ns an event, in three runs of the three side by side. Each made 170 bytes of garbage an event.

| | an append's scan | sealing |
|---|---|---|
| Before | 419, 435, 516 | 754, 726, 891 |
| After, with no links | 389, 469, 466 | 656, 805, 839 |
| With links in two types | 406, 420, 496 | 670, 702, 878 |

## Beside the live load

A tester (a model) searched for and exported 500 people after `bench main-job --size machine --linger`, over its migrated history and live events, while its 300 consumers read on. Windows with a search took turns with windows without, in one run for each load, at `0a5b95602`.
Each delay is that of the median second and of the worst, in ms.

| appends a second; server cores | meanwhile | seconds | cores busy | append p50 | append p99 | lag p99 |
|---|---|---|---|---|---|---|
| 50,000; 10 | Nothing, four times | 8 each | 4.4 to 4.7 | 14 or 15; 17 | 58 to 75; 119 | 254 to 271; 328 |
| | Export, twice | 6.0; 6.0 | 8.0; 7.3 | 18; 28 | 58 or 59; 201 | 262 to 271; 399 |
| | Search with no links declared, twice | 5.7; 6.0 | 8.1; 8.2 | 19; 26 | 79 or 80; 237 | 268 to 273; 477 |
| 100,000; 7 | Nothing, just after the links were declared | 9 | 5.7 | 65; 193 | 171; 569 | 408; 963 |
| | Export | 20 | 6.4 | 79; 94 | 173; 285 | 390; 627 |
| | Nothing | 9 | 5.2 | 27; 42 | 109; 187 | 301; 426 |
| | Search, with orders linking to two addresses | 51 | 6.6 | 80; 144 | 176; 328 | 403; 696 |

**No gate was missed.** No node refused a batch, and no second's lag reached 1 s. A pass takes the idle cores, and on nearly full ones it triples the median append. The log had 5 to 8 million events in the first run, and 12 to 17 million in the second.

The producers' own retries are not counted while the load lingers. The first run then compared every byte. The second did not: its last erasures were refused, since they said nothing of the new links.

## Tests

The simulator's `people` runs the command's own classes, and kills them at random calls, through storms, holds, two migrations and a takeover. All of 60 seeds passed, and it catches its three planted bugs in its first. One `whole` history with two migrations and 17 faults erased 56 linked ids, and broke no rule. `WholePeopleTest` has a case for each other feature that this one meets.

Of 55 spreadsheet variants of `people.csv`, 50 were read rightly, and of 37 of a list, 35. The rest were refused, being empty or having a changed id.

## What is left

- The verdicts are the command's. A caller of the API gets the traces, and must judge them.
- One pass for all rounds would bring 200,000 people under the aim. It needs more room for lists on each leader.
- Someone who returns, or a rival who turns up, between the last look and the request is missed. With 60,000 people on a crowded machine, that was 8.6, 9.0 and 8.6 s. Asking about holds before that look made it 6.3, 7.0 and 7.6 s, in alternate runs. Since the look is now never skipped, the command took 18 to 25 s, against 10 to 20. Saving the evidence, reviewing it and committing the list are still inside the gap. A look for each part of the list would narrow it further.
- We have not timed a search during a backfill, or on two cores.
- A person whose id has a `*` can't have links.

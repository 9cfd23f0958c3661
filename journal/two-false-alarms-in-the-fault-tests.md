# Two false alarms in the fault tests

The tester of the main job's changes (a model) traced both. Both rules were later replaced, and [checked by a model that wrote neither](#the-check-of-the-replacements).

## A rewound reader's rests

At 0f50dada, `system` seed 23 failed on "readers catch up". After a rollback, the tail's reader had read 11,517 of 12,193 events when its minute ended. Its 221 fetches took 280 ms in all, and it rested for the other 59.6 s. A log that answered at once would fail too.

At 3925ab7c, 70 seeds from 20 passed, but none rewound over more than 5,262 events. That one took 27 s, which is the same pace, so a log of 12,000 would run out of time there too.

**The replacement (7a3f9fe7).** Excusing all of a reader's rests would have given the log a whole minute to stall. Instead, a rewound reader's own rests count for at most 55 s. They are those after a full answer, or after it chose a node other than the leader. So the rule differs only where it used to leave the log under 5 s.

Seeds 20 to 23, with a rollback and a log of over 16,000 events forced by a temporary edit:

| rule | log | passed |
|---|---|---|
| Old | Sound | 0 of 4 |
| New | Sound | 4 of 4, in 77 to 87 s |
| New | Planted: each fetch takes 30 ms more | 0 of 4, at 60.2 s |
| New | Planted: each fetch within 300 offsets takes 2 s more | 0 of 4, at 60.2 s |

## An old image, and an erasure that was seen late

At 1038734f, `testing/history/run 41 --rounds 2` broke `P5 erased-but-on-disk` for 432 values, all in one scan of one node.

| seconds | |
|---|---|
| about 230 to 235 | The test images the node in the middle of a scrub: about half of those people's values are gone. |
| 239.5 | It kills the node. |
| 241.9 | It puts the image back. |
| 241.0 to 248.1 | The erasures in question are seen to have reached `erased`, or later ones are. |
| 248.3 | The node begins to join, so that state rested on what its earlier disk had reported. |
| 260.1 | The scan finds the values. |
| 277 on | The next erasures, which waited for the returned disk, are seen to be `erased`. |

The rule excuses an image only for people who were *seen* to be erased before it was put back. It samples people, so it sees most of them seconds late. The disk that the image replaced was not scanned, so that it was clean is an inference.

A replacement could scan a folder before replacing it, and excuse only the values that it no longer had.

## The check of the replacements

### The reader, 7a3f9fe7

**As strict, but for one small gap.** This is from reading the code: no slow log was planted.

The old rule failed when the reader's rests and all other time passed 60 s together. The new one caps the rests at 55 s. So the verdicts differ only where the rests pass 55 s and all else takes under 5 s. A log that stalls, answers slowly or gives short answers still fails, and the whole wait still ends at three minutes.

The gap: a rest counts as the reader's own whenever it asked a node with no lease while another had one. That includes a deposed leader that goes on claiming to lead, which is the log's fault. It matters only past the 55 s. `astray` should also require that the node doesn't claim to lead. That is not yet done.

### The old image, c214d278

**As strict, but for about 2 s, and it has a false alarm of its own.**

It newly excuses an image's values only for people who are `erased` by the end of the look-up that follows the node's return, and only if the replaced folder lacked those values. That look-up took 1.5 to 2.9 s in nine images. Elsewhere it is stricter: it scans the replaced folder, and excuses no keeper, no scan before the return, and nothing at all if its watcher dies.

At 5c12cd46, `testing/history/run 909 --rounds 2 --faults old_leader,kill_keepers` broke `P5 erased-but-on-disk` for 4,064 values of 37 people, all in one replaced folder. No other rule broke.

| seconds | |
|---|---|
| 38.0 | The node is killed during `migrate writers`, before any scrub. |
| 43.4 | It listens again, on the image. |
| 44.7 | Nobody who is sampled is `erased` yet. |
| 45.6 | The 37 are seen to be `erased`. |
| 45.8 | The look-up ends, so they are held against the replaced folder. |

The erasures did wait for the node, and it may well have scrubbed the image in those 2 s. But that run didn't scan the image then. So a script repeated the fault at f7032a39, froze the node at the first `erased`, and scanned it. Runs that finished: 4, on an overloaded machine. The disk had 0 values of the 73 people who were erased. That supports a false alarm, though at other timing.

A mend would hold the replaced folder against those who were seen `erased` before the node listened, and against the others only the values that the running folder has too. That is not yet done, so the rule can still fail a right cluster in this way.

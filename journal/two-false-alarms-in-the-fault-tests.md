# Two false alarms in the fault tests

The tester of the main job's changes (a model) traced both. Both rules were later replaced, and [checked by a model that wrote neither](#the-check-of-the-replacements).

## A rewound reader's rests

At 0f50dada, `system` seed 23 failed on "readers catch up". After a rollback, the tail's reader had read 11,517 of 12,193 events when its minute ended. Its 221 fetches took 280 ms in all, and it rested for the other 59.6 s. A log that answered at once would fail too.

At 3925ab7c, 70 seeds from 20 passed, but none rewound over more than 5,262 events. That one took 27 s, which is the same pace, so a log of 12,000 would run out of time there too.

A replacement could count only the time that a rewound reader spends in fetches, or resting after answers that weren't full, against a limit well under a minute.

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

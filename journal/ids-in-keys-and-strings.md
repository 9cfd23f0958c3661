# Sealing part of a record key, or of a string

## Problem

Change events keep the person in a JSON record key, and often keep the row as JSON inside a string. Release 0.1.0 saw each as one value. An erasure by email address matched nothing,
and still ended in `erased`.

## Options

None of the rejected ones was built.

| option | fault |
|---|---|
| Read ids from a key, but seal it whole | It needs no new format. But a key with two people's values would lose one to the other's erasure, and its clear fields would go too. |
| Decode the string, seal it and encode it again | An open reader must get the producer's bytes, and encoders differ: some write a quote as `\u0022`. |
| Map each inner span back to the record's own bytes | Chosen. Opening is the same splice as ever, and `null` needs no escaping. |

A sealed name inside a string needs escaped quotes, which the 0.1.0 reader would splice wrongly and in silence. So a record with any such hole has format 2, which that reader refuses,
and every other record stays in format 1. The choice is made for each record, not for each policy.

Known shapes skip the scan because a skeleton fixes where everything is. It doesn't fix what is inside a string, so events with such a path are always scanned.

## What failed

The property test that compares sealing, masking and opening found a fault once its policies had wildcards in two documents. A masked name, `shredlog_2`, bound to the same person as a
producer's member of that name elsewhere, and the event then looked damaged. Placeholders now bind apart from real names.

## Cost

The main job uses none of the new paths, and we expected no cost. `SealingSpeed` on two cores gave 487 ns to scan an event before, and 525 after; opening went from 663 to 684, and sealing
didn't move. Testing for empty values only when an owner is missing, and dividing by a constant when reading holes, brought them to 517 and 680.

So the three stages together cost about 3% more, and the guess was wrong. A profile shows no one place for it. With the scan alone in a loop, on a busy machine, the old code took 459 to
481 ns and the new 484 to 681, which may be the compiler's inlining. Skipping ASCII words in the UTF-8 check, to win the time back elsewhere, gave 543 and 555 ns, and was dropped.

# An erasure that a later policy would miss

## Problem

A policy with `ids: ignore-case` hashes `Ada` as `ada`. Reading the code showed this sequence: `Ada` is erased while her stream is plaintext with no
policy; the policy arrives; the scrub looks for `ada`, finds no tombstone, and declares the disks clean. She is reported erased, and her data opens.

## Options

| option | fault |
|---|---|
| Always erase the lower-case form too | Destroys a living `ada` where case counts. |
| Erase the lower-case forms when the policy arrives | The same, and set off by creating an unrelated stream. |
| Hash case-blind ids in a space of their own, and always write both tombstones | Exact, but doubles the tombstones of every id with a letter, and changes key ids. |
| Remember the lower-case hashes of unfinished erasures, and hold `erased` if such a policy arrives | Needs an operator. |

## Choice

The last. It destroys nothing unasked, costs nothing for ids without capitals, and clears itself when the ids are erased again. The third is the better
design if mixing both kinds of stream turns out to be common: today erasing `Ada` in such a cluster also erases `ada` everywhere.

# One cluster, and two opinions of who `ada` is

## Problem

A person is one across the cluster, but each stream's policy says whether letter case counts. At first a policy with `ids: ignore-case` simply hashed
`Ada` as `ada`. Reading the code showed two faults.

- `Ada` is erased while her stream has no policy; a policy that ignores case arrives; the scrub looks for `ada`, finds no tombstone, and declares the
  disks clean. She is reported erased, and her data opens.
- The cure for that, erasing `ada` too, destroys a living `ada` in a stream where case counts.

## Options

| option | fault |
|---|---|
| Always erase the lower-case form too | Destroys a living `ada`. |
| Do so only once some stream ignores case, and hold up unfinished erasures when the first one arrives | Built first. It still destroyed `ada` in a mixed cluster, needed an operator, and missed erasures that had finished. |
| Make case a property of the id's kind, and refuse a policy that disagrees | Exact and cheap, but one stream's policy would then refuse another team's. |
| Give case-blind ids keys of their own, and always write both tombstones | An id with letters takes two tombstones. |

## Choice

The last. It needs no state: the first design's list of unfinished erasures, its table of deleted streams and its note in backups all went. Numbers and UUIDs have no
other spelling, so they keep one key and one tombstone. The last bit of a key id says which sort it is, so that lists, receipts and the erasure topic count a person once.

A hold on one spelling holds the shared case-blind id, and so keeps another spelling's erasure from finishing. That errs towards keeping data, and is reported.

## Wrong guess

We took a documented limit for good enough, because mixed clusters seemed rare. It lost a living person's data with default settings, which no document excuses.

## Lower case was not enough

`STRASSE` and `straße` have different lower cases, as do a composed and a combining accent, so an erasure missed one of each pair. The rule is now Unicode's canonical caseless matching.
The JDK has no case folding. A round trip through upper case, one code point at a time and sparing the dotless i, gives the same classes as Python's `casefold` on all 144,762 code points
of Unicode 14, so we did not add ICU to the reader library.

That changes some people's key ids, and the registry has only hashes, so nothing can be renamed.

| option | fault |
|---|---|
| Keep the old ids, and have `erase` try every spelling | Ligatures and mixed accents have no end of spellings. |
| Seal under the new id, unless the old one has a tombstone | A hold on the old id would not keep new events from retention. |
| Seal such a spelling under both ids | Chosen, with the tombstone check as well, so that no key is made for someone erased. Those spellings take two keys. |

An erasure also covers the old ids of the usual other spellings, and first extends any hold to the new id. Those further ids don't count against an erasure from 0.1.0, or `jessica` would have
stopped being erased for want of a tombstone on `jeßica`. Erasing her again then writes only case-blind tombstones, which had no event on the erasure topic to commit, so the last of them now has one.

Half a surrogate pair used to hash as `?`. A tombstone for `x?` from then may have meant either person, and one from now must not, so an erasure of an id with a question mark writes one more tombstone to say so.

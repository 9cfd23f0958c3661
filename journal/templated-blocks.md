# Templated blocks

**Problem.** A sealed event of the main job took 432 bytes, and each stored byte is written three times and sent twice. On real machines that costs about 25 ns a byte, or 11 µs an event, where
all of sealing's own code costs under 3. So bytes count for more than cycles: ten bytes are worth 250 ns.

## The prototype, and why we built something else

A prototype dealt each plaintext event straight to columns, by whole-document templates. One thread, the main job's events, with no files, erased people or events that match no template:

| | seal and audit, ns | bytes | open replay, ns |
|---|---|---|---|
| Release 0.1.0 | 6,353 | 427 | 1,671 |
| Templates, each envelope bound to its record's clear value | 4,411 | 348 | 1,254 |
| Bound to the block instead | 4,110 | 348 | 1,076 |
| With intel-ipsec-mb | 4,112 | 348 | 1,115 |
| With AEGIS-256 | 3,912 | 369 | 1,019 |
| Huffman before encrypting, which lets lengths depend on content | 4,902 | 282 | 1,576 |

None of these could serve the 0.1.0 reader library. It checks an envelope against the value, the headers and the list of key ids, nonce and holes, not the value alone. To serve that record with no
cryptography, the whole of it must be built both to encrypt and to decrypt, and not building it was much of the prototype's saving.

**Choice.** A block is a lossless codec of the sealed record. It gets the prototype's bytes and none of its CPU. In return:

- Templates are cut from the redacted form, so no personal name, shape or length can reach one. Nonces are the sealer's own.
- Every policy feature works unchanged, and so does everything that reads sealed records, the audit included.
- There is no whole-document template to miss. A value is a chain of pieces, each of which predicts the next, so a crowd or a shuffled object costs a few more pieces.
- The writer learns by itself which scalars are ids, and checks each by hashing. That costs a second hash, but needs no hints from the scan, and can't be wrong.

## What it gives

`bench wide --scale 0.3 --steps migrate`, one run each, with a seed that was not used while tuning. Bytes an event in range files:

| | usual | tiny | huge | crowd | one partition | thousand | one by one | five people | strangers |
|---|---|---|---|---|---|---|---|---|---|
| 0.1.0 | 429 | 75 | 786,466 | 70,140 | 429 | 432 | 425 | 387 | 426 |
| Blocks | 327 | 48 | 666,910 | 43,664 | 327 | 343 | 345 | 323 | 323 |
| Ratio | 0.76 | 0.64 | 0.848 | 0.62 | 0.76 | 0.79 | 0.81 | 0.83 | 0.76 |

The shapes themselves were known: `huge` missed 0.85 at first, at 0.874, and the search for words below was chosen with it in view.

One thread of a shared EPYC, ns an event, best of eight rounds or more; runs differ by 10%. *Messy* has UUIDs, dates, escapes, varied spacing and optional members. *Shuffled* also has its members in a random order.

| | bytes, split and block | write, split and block | read, split and block | opening, the same for both |
|---|---|---|---|---|
| Main job | 432, 351 | 890, 940 | 365, 445 | 750 |
| Usual | 438, 326 | 830, 1,235 | 310, 425 | 745 |
| Messy | 182, 135 | 755, 1,115 | 320, 455 | 520 |
| Shuffled | 203, 159 | 1,000, 1,990 | 365, 735 | 565 |

**So a block is dearer to decode than a split batch**, by 80 ns on the main job and 370 at worst, before the fifth fewer bytes that are read from the file. A reader of one event in a hundred pays 200 ns an event scanned,
most of it to decompress text that it skips, and needs no other event's key. Of the main job's 351 bytes, about 240 are ciphertext, tags and the key ids of sealed ids, which the record's format fixes.

## Choices within the block

| text compressed with | main job: share left; ns a byte | `huge` | messy |
|---|---|---|---|
| Matches of 7, a table of 64 | **0.550; 1.4** | 0.629; 0.9 | 0.353; 2.3 |
| Matches of 7, a table of 4,096 | 0.540; 2.0 | 0.570; 3.0 | **0.289; 2.2** |
| Matches of 6, a table of 32,768, as first committed | 0.532; 2.7 | 0.374; 5.1 | 0.295; 2.3 |
| Matches of 5, a table of 65,536 | 0.544; 3.8 | **0.333; 4.8** | 0.305; 2.6 |
| Level 3 | 0.532; 5.0 | 0.361; 6.2 | 0.299; 3.8 |

No setting suits all, so a writer tries the three in bold on one block in 65.

Blocks of 250 KB, 500 KB and 1 MB gave 354, 351 and 350 bytes on the main job, and 333, 322 and 316 on `five_people`. We took 500 KB, since a reader of one event decodes a whole block.

A backup holds a block's events as a split batch, since a restore puts them in the partition's log. That keeps one format for backups, at the price of decoding and encoding what used to be copied.

## What failed, and wrong guesses

- **Three of our own searches for plaintext went blind**: the simulation's, the migration tests' and the burglar's. Each reads Kafka batches wherever they lie, took a block for noise, and passed. Each now has a test that it sees into one.
- We tried to win the reader's 80 ns back in `Editor`, with flat arrays and word-sized copies, since the profile blamed its tables. Opening took 657 to 674 ns against 674, and sealing no less. It was not kept.
- Reading varints of one or two bytes with no branch made no stage faster, and a block up to 10% slower to read, though the profile blamed them too. It was not kept.
- We expected a crowd to need a handful of pieces. Each person who is named twice adds some, since their second hole points back to an earlier envelope. It still takes 0.62 of the bytes.
- Looking a piece up by building it first cost 2,200 ns an event on shuffled members. Hashing it in place saved only a tenth of that.

# Blocks in backups

## The problem

A backup took 1.5 times the servers' CPU of 0.5.0. [We had guessed](figures-of-0.6.0.md) that live blocks were the cause. This is a profile of the three log nodes, in `bench wide --shapes usual` with a million events:

| | % |
|---|---|
| Compressing each block's events again, as a split batch | 15 |
| Decoding the block | 9 |
| The rest of that conversion, mostly copies | 5 |
| Encoding and decoding chunks as CBOR, between nodes and for the command | 8 |
| Encrypting | 3 |
| Reading the log | 3 |
| Parsing the policy for each chunk | 2 |
| Compiling | 12 |
| The network, the admin port and the idle cluster | 43 |

## Options

| option | verdict |
|---|---|
| Fewer copies, and no parsing | Not built. It would gain an eighth at most, in four modules. |
| A quicker level of zstd | No. Backups would be larger. |
| **Copy blocks as they are, and convert them when a backup is read** | **Chosen.** |

[The rule had been](live-blocks.md#what-it-costs) that a backup is readable without the hash key. But a chunk opens only with a secret of the keepers, and whoever has that has the hash key too.

We expected a new version of the manifest, and members that tell an old cluster of it. None is needed. Only servers look inside a chunk, blocks are kept only after the switch to 0.7.0, and keepers that have switched turn an older drill away.

A restore and a search make the same split batches that the backup used to, so nothing after that step has changed.

## Measured

The same benchmark, in turn on three shared cores, with only the backup's jar changed. We didn't run 0.5.0 beside them.

| | converted | copied |
|---|---|---|
| The servers' CPU-s | 8.2; 8.5; 7.5 | 6.5; 4.9; 4.8 |
| Seconds | 4.7; 4.7; 4.3 | 4.4; 3.3; 3.8 |

**Cost.** A restore or a search now does the conversion, which by the profile is about 2 CPU-s for a million events.

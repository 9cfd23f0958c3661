# Every node holds every tombstone

## The problem

Masking plaintext asks of every person in every event, "are they erased?" Most are cold, so a cache of answers would miss. A key reply can
also be overtaken by an erasure, and a node must then know to drop it.

## Options

| option | memory on a log node | a cold read of plaintext | an overtaken reply |
|---|---|---|---|
| Ask the shards, and cache both answers | Bounded | A round trip a batch, and a cache entry for each living person | Needs a window of recent tombstones, and a rule for replies older than it |
| A Bloom filter, then ask | About 2 bytes an erasure | A round trip for the erased and for false positives | The same window |
| Every tombstone | 27-38 bytes an erasure | One probe | One probe |

The sizes are calculated, not measured.

## The choice

Every tombstone. Five million erasures take under 190 MB, and a node already receives each one to keep its lease. The rule for serving becomes
one sentence: see a valid lease, then find no tombstone. The scrub and the shards' own master keys read the same table, so a shard replica that
is cut off from its group still forgets in time.

The price is memory that grows with erasures, and a start-up that reads them all. If nearly all of 45 million people were erased, a 2 GiB node
would no longer do. The filter is the next step then.

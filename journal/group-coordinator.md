# Consumer groups run on Kafka's own coordinator, over a keyed state

## Problem

Three hundred consumers must keep their groups and offsets, with either group protocol, through fail-overs. A lost or stale commit repeats events.

## Options

| option | for | against |
|---|---|---|
| Write the classic protocol ourselves | Deterministic, so it could run in the simulator | Kafka's was about 4,000 lines, and gives no KIP-848. Not built. |
| Embed `kafka-group-coordinator`, over a log with offsets and a compactor | What it expects | A second kind of log, with stored offsets that must match its predictions. Not built. |
| Embed it, over a Raft state machine that keeps each key's last value | A snapshot is the compacted log. No offset is stored. | An internal API, pinned to 4.4.0, with threads of its own. Chosen. |

The size of Kafka's coordinator, and that the embedded one serves all five clients, come from an earlier trial with no replay or fail-over.

## How it stays right

The coordinator applies a write before it commits, and counts offsets in records. Each election starts a *tenure*, whose offsets begin at the number of rows loaded, and whose
writes are tied to its Raft term. So what commits is a prefix of what the coordinator did. Requests are answered only under the leader's lease, since a frozen
coordinator would otherwise hand out an old offset when it woke.

Seen here: 12 groups, half on each protocol, committed and read back without pause while each node was killed in turn, one was frozen, and then all were killed
at once. No commit was lost or read stale, and no member lost its partition.

## What went wrong

- Loading an empty shard threw, because the coordinator won't be told offset 0. The first real cluster showed it; the simulated test stands in for the coordinator, so it couldn't.
- Kafka's SCRAM server class refused Debian's librdkafka, which sends its own nonce twice. We kept Kafka's message parsing and arithmetic, and wrote the two steps ourselves.

The price is that group rebalances aren't in the seeded simulation. Only the shard beneath them is.

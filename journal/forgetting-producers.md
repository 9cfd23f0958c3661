# Forgetting producers

Each partition remembered its 10,000 latest idempotent producers for ever. That took 2 MB a partition, with no bound for a node. It was also unsafe
in a crowd: 10,000 short-lived producers could push out one that was about to retry, and its batch was stored twice.

Any rule that forgets by count has that fault, so a lower count was no answer. Looking a forgotten producer up in the log would be exact, but ids are random, and so
every new producer would cost a scan of the whole partition. Record timestamps are the producers' own, and can't be trusted.

So a producer is forgotten only by time, and when the room is full a new producer waits. The leader measures the time on its own clock, from the start of its
term, and puts the decision in the log as `Forget`. All replicas then agree, and an outage in which nobody could retry uses none of the time. The least is 15 minutes, three times the longest default
delivery timeout of the stock clients. What remains is a client that is told to retry for longer, and is cut off for all that time while the node is crowded.

Expiry woke an older trap. A connection remembered a refused sequence until it came again on that connection. If it was sent through another node, and the producer was later
forgotten, the first connection would refuse that producer for ever. That memory now lapses after the same 15 minutes.

## Five batches were too few

Kafka remembers a producer's last five batches, since a client has at most five requests in flight. We copied that. But the five are for each connection.
In a promise check, a node froze while it held a request whose batches were already replicated. The Java producer moved to the new leader, had about 110 later batches acknowledged, and only then repeated the old one.
It was refused as out of order, and the client sent nothing else for that partition until its delivery time limit.

| option | why not |
|---|---|
| Answer `DUPLICATE_SEQUENCE_NUMBER`, which Java takes for success | It has no offset, and can't be compared with the stored batch. kafkajs reuses sequences, so it could acknowledge events that were never stored. |
| A much longer window | No length is enough at every rate, and every producer would pay for it. |

Only batches that were in flight when the leader changed can come so late. So a window also keeps the last five of each of three earlier terms, in the same stored list.
Our first version let windows grow to four times the budget, which a review found. They now stop growing when it is full.

A snapshot did not say in which term it was taken, so the first entry after it counted as a change of leader, and pushed an earlier leader's batches out. The test of three changes passed only by
its timing, and failed once that shifted. Snapshots now hold the term and its first offset.

# atoms-5: kafkajs committed a transaction without one of its events

**Found by** the author of transactions (a model), in `TransactionalClientsTest`: one of 200 transfers, after a node was killed.

**Cause.** It is in kafkajs 2.2.4's `sendMessages.js`, which remembers a send's answers by node, and not by partition.

1. A send goes to partition 0 on node A and partition 1 on node B. A answers, and B dies.
2. The retry learns that A now leads partition 1. A has answered, so nothing is sent.
3. `send` reports success, and the program commits.

`SkippedSendTest` holds the request to B up, and so shows it each time. Kafka 4.4.0 commits the torn transaction, and so did we.

**Wrong guesses.**

- "No server can see that." It was true of plain sends, and was carried over. In a transaction the client names each partition first, and the commit is ours to refuse. On that guess the test had been narrowed to one partition a send. It is wide again.
- A node that dies between two transactions seemed enough to show it. It isn't: the client fails to connect, and asks for the leaders before it sends anything.

| weighed | verdict |
|---|---|
| Show kafkajs a node of its own for each partition | A connection for each, and its admin client would list nodes that don't exist. |
| Refuse a commit if a named partition has no events | It misses a transaction of several sends, in which another has reached that partition. |
| Also if a partition's leader changed during the transaction | It misses a change just before, which the client has yet to learn of. |
| Also if one changed since the producer began | Chosen. A transaction on one partition is spared, and so is a partition's first leader. |
| Do so for every client | The Java client names partitions that it may not write to, and Flink loses events if its commit is refused. |

**Fix.** Before a commit from a nameless client in kafkajs's version, the coordinator has each partition vouch for both points (`SkippedSends`).
The request that names a partition can fail too, and the coordinator then doesn't know of it. So none may have been refused, and the commit must come on the connection that began the transaction.
Otherwise the transaction is aborted, and its producer fenced.

**Tests.** `SkippedSendTest.shredlogAbortsIt` failed without the fix. `SkippedSendsTest` has each rule in the simulator.

**Cost.** Such a commit makes one more round of calls, with no write. After a change of leader, each of those producers has one transaction aborted, though most were whole.

## Repeats too

The same source shows that the client retries while a slow node has yet to answer, and sends that node's events again under the next sequence. The first fix left that to the client, which was the same wrong guess again.
The first run of `testing/history`'s `transactions` then found an event too many in one of kafkajs's 149 transfers, just after all nodes were restarted. Its requests were not recorded.

| weighed | verdict |
|---|---|
| Refuse a batch that equals the one before | A program may mean to send it twice, and could then never commit. |
| Abort if any partition saw a retry | Chosen (`Retries`): a sequence came twice, or the connection changed. It also covers the retry's new choice of partitions for events with no key. |

Our own challenge after an abort made kafkajs retry, with no fault at all. It is now spared that, since a batch that outlived its abort looks like a retry too. After an abort, a transaction on one partition is vetted as well.

**Left to the client,** and stated in the manual: a producer's first request for a partition is lost, or goes to a leader or coordinator that has just been replaced. The servers then get just what a sound program would send.

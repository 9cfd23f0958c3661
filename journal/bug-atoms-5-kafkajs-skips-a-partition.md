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

**Left to the client,** by its source, and stated in the manual. Each sends just the requests that a sound program would.

- It retries while a slow node has yet to answer, and sends that node's events again under the next sequence.
- It chooses partitions anew for events with no key, so some are skipped or repeated with no election.
- A new producer is told of a leader or coordinator that has just been replaced, and then leaves no trace of the send that it skipped.

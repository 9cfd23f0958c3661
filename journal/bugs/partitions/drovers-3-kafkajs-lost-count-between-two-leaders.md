# drovers-3: kafkajs lost count of its sequences between two leaders

**What users can meet.** If a kafkajs producer has several sends to one partition under way when its leader stalls, it can store an event twice, or lose count of its sequences. Its sends then fail within about two minutes, though some are stored, and one that equals an earlier send can be taken for its repeat. Await each `send` to a partition.

**Found by** the tester of clients and connectors (a model).

**How it showed.** Fifteen idempotent kafkajs producers each had twelve sends under way, and two nodes were paused in turn. Eight producers then got only `NOT_ENOUGH_REPLICAS` on a healthy cluster, and no send failed. Six events were stored twice, and none that was acknowledged was lost. With each send awaited, nothing went wrong. 0.4.0 has it too.

**Cause.** kafkajs 2.2.4 has a lock for each node, but one counter for each partition. It raises that before a request, and lowers it after any error. So a send that waits at the old leader shifts the sequence of one that goes to the new.

- *Twice.* A batch is stored at 32, and its answer is lost. Another send holds 32 at the paused node, so the retry comes with 33, which is due.
- *Stuck.* A batch is acknowledged at 91, and then a failure at the old leader lowers the counter to 91. We refused other events under that sequence until the first batch came again, which it never would.

The slip is the client's. The endless refusal was ours.

| weighed, by reading | verdict |
|---|---|
| Store other events under a used sequence | After an ordinary lost answer the first batch then comes with the next sequence, and is stored twice. That case is exact today. |
| Look for a batch's events among all remembered batches | A program may send equal events on purpose. One would be acknowledged and lost. |
| Refuse finally at once, if the first batch was acknowledged | A node doesn't know whether its answer arrived, and after an ordinary lost answer sends would fail that now succeed. |
| Have a new leader hold such producers off | Their queue at the old leader drains by the client's time limits, which no node knows. |
| Refuse finally once the first batch is overdue | Chosen. It stores and acknowledges nothing more than before. |

**Fix, of the endless refusal.** Once a connection has given a producer no other answer for a sequence in two minutes, the error is `OUT_OF_ORDER_SEQUENCE_NUMBER` (`ReusedSequences`). The send fails, and the program makes a new producer, as the manual says. Any other answer starts the time anew, so a first batch that waits for the keepers keeps the others waiting too.

**Test.** `ProducerAnswersTest.aSequenceThatStaysReusedIsRefusedFinallyAndNeverAcknowledged` failed without the fix. With it, the finder's script was run once with its end put off by two minutes. Six producers lost count, and all of their sends failed. Of 378,978 acknowledged events none was lost, and five were stored twice.

**Cost.** If the first batch does come, but over two minutes late, the sends that overtook it fail where they used to wait. kafkajs pauses for 30 s at most by default.

**Still open.** The retry at 33 is the very request that a sound program makes to send the same event again, so no server can drop it. By reading, the reverse holds too: once the counter is behind, a new send that equals the batch at its sequence is the very request of a retry, and is acknowledged without being stored. And the producer still stalls and then fails, perhaps for a send that is stored. The manual now asks to await each send to a partition, which is advice and no fix.
`testing/bugs/partitions/drovers-3.py` is expected to fail.

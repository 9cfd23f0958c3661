# wire-3: a renumbered batch was also stored from a stalled connection

**Found by** the tester of the fixes for clients (a model).

**How it showed.** A Java producer got 45 on a new connection. The old one's bytes then arrived and were stored, and so was the renumbered copy.

**Cause.** The fix of kafka-9 looked only at the connection that it answered. We had thought of this case and wrongly let it pass, because Kafka has it too.

**Fix.** A node remembers on which connection it told each producer to renumber, and stores nothing of that producer and partition from an earlier one.

**Test.** `ProducerAnswersTest.onceItIsToldToRenumberItsEarlierConnectionStoresNothing`.

**Cost.** Nothing that was measured.

It would take a change of leader, to the node of the stalled connection and within the client's one backoff, to get past this. That was not tried.

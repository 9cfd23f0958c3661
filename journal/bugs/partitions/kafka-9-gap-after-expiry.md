# kafka-9: a Java producer was refused by a healthy cluster after an outage

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** One batch expired in the client. Those behind it got 19 until they had expired too.

**Cause.** Every gap was answered as if the missing batch would come again. Java takes a new epoch only on 45.

**Fix.** Java gets 45 for a gap, if none of its batches is open on the connection and the leader holds its lease. A deposed leader could otherwise have it renumber what a successor has stored.

**Test.** `ProducerAnswersTest.aClientThatRenumbersIsToldToAtAGapAndOnceItIsForgotten`.

**Cost.** Nothing that was measured.

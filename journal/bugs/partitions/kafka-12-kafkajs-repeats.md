# kafka-12: the check of kafkajs's repeats refused for ever, or finally

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A repeat of deleted events got 7 on every try. Other events under a stored sequence, with another count, got the final 45.

**Cause.** A read below the log's start was taken for a passing fault, and a repeat was known only by equal counts.

**Fix.** Deleted events give a final error. A sequence at which a remembered batch begins gives 19.

**Test.** `ProducerAnswersTest.aReusedSequenceIsRefusedRetriablyWhateverItsCountAndFinallyOnceItsEventsAreGone`.

**Cost.** Nothing that was measured.

# kafka-13: a repeated batch was told the wrong append time

**Found by** the reviewer of the Kafka listener (a model).

**How it showed.** A repeat on a `LogAppendTime` stream got its first offset with the time of the repeat.

**Cause.** The listener answered with its own time.

**Fix.** A repeat's time is read from the log. If the events are gone it is given as unknown.

**Test.** `ProducerAnswersTest.aRepeatIsToldTheTimeThatItWasStoredWith`.

**Cost.** One read for each repeat on such a stream.

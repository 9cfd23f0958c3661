# leads-1: a kafkajs send was acknowledged and never stored

**Found by** the reviewer of the design, and shown by a tester (both models).

**How it showed.** A send reused the sequence of an event that had expired behind a held one, and was acknowledged at that offset.

**Cause.** `RepeatCheck` compared the events that it found, and found none.

**Fix.** It demands a stored event at every offset, and fails finally if one is gone.

**Test.** `ProducerAnswersTest.aSendIsNoRepeatOfEventsThatExpiredBehindAHeldOne`.

**Cost.** Nothing that was measured.

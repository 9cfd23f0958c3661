# legatees-2: a `sealed` consumer got plaintext after a takeover

**Found by** the tester of takeovers (a model), and repeated on real processes.

**How it showed.** A plaintext stream was backed up and migrated. After a takeover from that backup, its archive got names in the clear, those of new events too, with no alarm.

**Cause.** The takeover made every consumer unmoved, and an unmoved one gets the producer's bytes whatever its declaration and grants say.

**Fix.** A consumer that had had its cutover keeps that fact in its row, through further takeovers too. A `sealed` one waits, with `consumer-refused`, until its new cutover. An `open` one needs its grants at once.

**Test.** `SuccessionTest.aSealedConsumerThatHadMovedWaitsForItsCutoverAgain`.

**Cost.** Such a consumer waits for the whole backfill. What it got under 0.4.0 stays with it, and receipts name it.

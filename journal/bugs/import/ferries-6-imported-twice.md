# ferries-6: a topic that was imported twice still held up erasures

**Found by** the tester of moves from Kafka (a model).

**How it showed.** `import-finish` said that the source held nothing up, but the first import's copy stayed listed.

**Cause.** It cleared only the present stream's copy.

**Fix.** Sightings outlive deleted streams, so it also clears each of that source's earlier copies whose topic is gone. It names those that it can't vouch for, such as one from 0.4.0.

**Test.** `RepeatedImportTest.finishingClearsTheSourceOfADeletedStreamToo`.

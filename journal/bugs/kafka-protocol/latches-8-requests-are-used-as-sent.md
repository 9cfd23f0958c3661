# latches-8, latches-7: one odd Kafka request from a user with no grant harms other clients

**Found by** the tester of rights and bad input (a model).

**How it shows.** An OffsetForLeaderEpoch that names one topic 240,000 times holds the node's fetches, commits and logins for over 90 s. So does an OffsetDelete of 400,000 partitions, for commits (latches-8). After a refused JoinGroup whose protocol type is 12,000 bytes of bad UTF-8, every ListGroups that would show the group has its connection closed (latches-7).

**Cause.** Kafka's keyed lists probe linearly, and `Messages.BoundedReader` allows 500,000 fields. Each bad byte becomes three, so the text no longer fits a Kafka string.

**latches-7 is fixed.** `BoundedReader` refuses a string that would pass 32,767 bytes when encoded again. Refusing all bad UTF-8 would break clients that commit binary notes. The test is `MessagesTest`.

**latches-8 is still open.** The proposal was to allow 10,000 entries a list in requests that have keyed lists. We built that, and it fails: 10,000 equal names were still being decoded after nine minutes. Equal keys cost their **cube**, since the last entry makes the list grow, and each entry that it moves seats all the others again. So the keys themselves must be judged before Kafka's classes get them, for the reply's lists too. `testing/bugs/kafka-protocol/latches-8.py` is expected to fail.

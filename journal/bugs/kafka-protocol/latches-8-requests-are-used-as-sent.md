# latches-8, latches-7: one odd Kafka request from a user with no grant harms other clients

**Found by** the tester of rights and bad input (a model).

**How it shows.** An OffsetForLeaderEpoch that names one topic 240,000 times holds the node's fetches, commits and logins for over 90 s. So does an OffsetDelete of 400,000 partitions, for commits (latches-8). After a refused JoinGroup whose protocol type is 12,000 bytes of bad UTF-8, every ListGroups that would show the group has its connection closed (latches-7).

**Cause.** Kafka's keyed lists probe linearly, and `Messages.BoundedReader` allows 500,000 fields. Each bad byte becomes three, so the text no longer fits a Kafka string.

**latches-7 is fixed.** `BoundedReader` refuses a string that would pass 32,767 bytes when encoded again. Refusing all bad UTF-8 would break clients that commit binary notes. The test is `MessagesTest`.

**latches-8 is fixed.** If a request or its reply has keyed lists, which `Messages` reads from Kafka's own classes, each list may have 10,000 entries and the request 100,000 fields. The reply counts too, since a plain list of names that collide would fill it. The test is in `MessagesTest`.

**What is left.** A request at those limits whose keys all collide still costs their square, which is 576 times less for each list than the finder's.

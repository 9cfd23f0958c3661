# estate-6: a user with no grant saw every stream's name and size

**Found by** a tester who moved an estate from Kafka as a new user would (a model).

**How it showed.** `/metrics/cluster` gave any user's token the name, size, event count and lag of each stream, though the manual says that a name needs a grant.

**Cause.** The scrape checked the token, and then asked for everything in the node's own name.

**Fix.** It lists only the streams that its user may see, by the rule that Kafka's listener uses. The grants that allow that also allow reading, writing or administering, none of which a scraper should hold, so `monitor` is a grant that allows nothing else.
A scraper that lost its streams in an upgrade would silently lose its alerts on lag. So `shredlog_streams_hidden` says that some are left out, and the shipped rules alert on it.

Sums under one nameless label would have needed no grant. They were dropped, since with few streams they still tell each one's size.

**Test.** `AccessTest.theMetricsNameOnlyTheStreamsThatTheirUserMaySee`.

**Cost.** A scraper's user needs a grant, which can be given only after the switch to 0.4.0.

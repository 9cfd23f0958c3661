# known-6: one broken link to a key shard's leader stopped new people's appends for ever

**Found by** a search of the known faults (a model).

**How it showed.** Among nine nodes, one was cut from a shard's leader with which it shares no group. In five minutes it got none of 30 new keys, stayed fit, and raised no alarm.

**Cause.** `BrokenLinks` watched only the nodes that share a group, and the watch on roles is content with one node of each.

**Fix.** A node also watches the hosts of a key shard at which a call has gone unanswered. The silent leader can't know of such a link, so a host that both reach passes the complaint on, and the leader watches back.
The usual rule then blames the end with more broken links, or both. The complaints keep the watch alive for as long as the link is broken, so a node that has handed everything over does not turn fit again.

Blaming only the caller was rejected: a leader that is cut from every log node would then make them all unfit, and keep its place. Other groups need no such watch. The lease covers the ledger, appends go on without the controller, and clients reach the consumer groups themselves.

**Test.** `UnsharedLinkTest`. The finder's form of it accepted an alarm alone. This one also requires new keys.

**Cost.** For 10 s after a shard's leader dies, its callers each ask its hosts for their links every 0.7 s.

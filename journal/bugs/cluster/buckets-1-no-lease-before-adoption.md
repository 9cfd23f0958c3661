# buckets-1: until `keeper adopt`, a node that was cut off went by old metadata for ever

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** After a takeover, two of five nodes were cut off from the controller. They let a removed issuer's token in, opened values for a `sealed` consumer, and acknowledged an append to a deleted stream, which was then lost.

**Cause.** The lease on metadata counted only the keepers in the cluster's own table. With none, a node called itself informed without asking anyone, and a change waited for no silent node. A drill had the same hole.

**Fix.** Keepers that were taken over give leases on their copy of the heir's metadata, as they do on their own cluster's. No keeper has a drill's metadata, so only the controller renews a drill's leases. That also stops a node that was cut off before the takeover.

Counting those keepers was not enough:

- The controller's first call only asks what a keeper has, but it made an empty copy count as confirmed.
- An emptied keeper got no copy until the next change. The controller now calls each every second.
- No wait for the spread covers a deposit, so a keeper that is behind is asked again for a second.

**Tests.** `InheritedKeepersTest`: the three that begin with `aNode`, and `anEmptiedKeeperAndALaggingOneGiveNoLease`.

**Cost.** A drill's node serves nothing after 5 s without its controller. On a drill with a silent node, each enforced change takes 5.5 s. Appends that were lost this way can't be found afterwards.

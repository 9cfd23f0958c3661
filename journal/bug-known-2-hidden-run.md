# known-2: one restored disk could lose committed entries, if a witness had seen a refused connection

**Found by** a search of the known faults (a model).

**How it showed.** A node is stopped and imaged. It starts again where it reaches only the leader, and commits with it. The image is put back, the leader freezes, and the other two elect without that commit.

**Cause.** Witnesses that saw a run end vouch for its disk, though another run may have followed out of their sight.

**Fix.** A replica whose disk is in doubt takes no message until most witnesses, or all of its group's other voters, have heard of the present run. Any later image then meets someone who knows better.
The other cure is to ignore refused connections. A trial of that by the finder passed both cases, but then two nodes that are killed together, of which one returns, wait for `node vouch`. `HiddenRunTest.twoAreKilledTogetherAndOneReturns` forbids that.

**Test.** `StoppedForAnImageTest`. The finder's form of it expected the hidden commit to succeed. This one requires it to survive if it is acknowledged.

**Cost.** A restarted node can't help a group that lacks another voter, while most witnesses are out of its reach.

**Still open.** A firewall that rejects connections makes a running node look dead, and an image from that moment is believed. A witness can't tell the two apart, so only the cure above would close it. `RejectingFirewallTest` shows it.

# known-2: one restored disk could lose committed entries, if a witness had seen a refused connection

**Found by** a search of the known faults (a model).

**How it showed.** A node is stopped and imaged. It starts again where it reaches only the leader, and commits with it. The image is put back, the leader freezes, and the other two elect without that commit.

**Cause.** Witnesses that saw a run end vouch for its disk, though another run may have followed out of their sight.

**Fix.** A replica whose disk is in doubt takes no message until most witnesses, or all of its group's other voters, have heard of the present run. Any later image then meets someone who knows better.
The other cure is to ignore refused connections. A trial of that by the finder passed both cases, but then two nodes that are killed together, of which one returns, wait for `node vouch`. `HiddenRunTest.twoAreKilledTogetherAndOneReturns` forbids that.

**Test.** `StoppedForAnImageTest`. The finder's form of it expected the hidden commit to succeed. This one requires it to survive if it is acknowledged.

**Cost.** A restarted node can't help a group that lacks another voter, while most witnesses are out of its reach.

## Behind a firewall that rejects connections

**How it showed.** The firewall makes a running node look dead to its witnesses. It commits on with one partner, and an image from the moment of the cut was later believed.

**What can't work.** The witness sees the same as when both nodes are killed, which must need no operator. The running node sees the same as behind a cut that drops packets, where it must go on. So neither a stricter witness nor a node that stops acknowledging keeps the existing tests.
Waiting for the kernel to close a connection, in place of refusing one, would beat a packet filter, but not a proxy that is shut down.

**Fix.** The disk brings its own proof (`EndProof`). A clean stop is marked on the disk. For a kill, each count is first noted in the machine's shared memory, which outlives the process and is in no image. A refusal means that the machine was up, so the note is normally there when it is needed.
With neither proof, the witness treats the refusal as silence, and every partner must answer. A run that began without proof leaves none until the doubt is over, or a second restart would launder the image.

**Tests.** `RejectingFirewallTest`, and `FolderDiskTest.aNoteIsKeptByTheMachineAndNotInTheFolder`. With real processes behind rules that reset connections, 0.2.0 lost an acknowledged change, and this release waited. Two nodes killed together, of which one returned, went on.

**Cost.** One small file in `/dev/shm` for each node, left behind by a kill. Two replicas that are killed together, of which one returns after a reboot or in a new container, now wait for the other or for `node vouch`.
`disk-count` and the report each gain a field. A disk that 0.2.0 wrote last, or a witness of that release, follows the old rule, so that an upgrade with one node down does not stop.

# legatees-14: a node of 0.3.0 dropped another's advertised address

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** In mid-upgrade, a node was given `advertise`. After `node drain` through a node of 0.3.0, `node list` no longer had it.

**Cause.** That release writes the row back without members that it doesn't know, and a node recorded its address only at its start.

**Fix.** A node puts it back within a second.

**Test.** `MembersTest.aNodePutsItsAdvertisedAddressBackIfAnEarlierReleaseRewritesItsRow`.

**Cost.** None.

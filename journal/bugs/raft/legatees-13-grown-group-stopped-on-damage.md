# legatees-13: a cluster's first node would not mend a damaged file

**Found by** the fixer of takeovers (a model), in the simulator, from a lead.

**How it showed.** A cluster grew from one node to three. The first restarted with one damaged file, and stopped, though two others had the group.

**Cause.** Whether a copy was the only one went by the group's founders.

**Fix.** Such a group leaves an empty file while it has three voters, since the list of members may be what is damaged.

**Test.** `FewNodesTest.itsFirstNodeThenMendsADamagedGroupFromTheOthers`.

**Cost.** One empty file for each such replica.

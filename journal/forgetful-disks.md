# Empty, old and damaged disks

**Problem.** A and B acknowledge an event. B returns on an empty or old disk, A is down, and stale C
wins with B's vote. Both libraries that we tried lose the event in the empty case.

**Options.** These were compared by reasoning, and the choice was then tested by simulation.

| option | cost |
|---|---|
| Members are disks; a new disk is added as a learner, promoted, and the old one removed | Three committed changes a group, driven by the controller, and it does nothing for an old image of the same disk. |
| Every restart is treated as forgetful | A group can't restart after losing all power. |
| Each replica has a standing, and a witness remembers a counter for each disk | One small sync a second on each node, and one round trip at start. |

**Choice.** The third. One rule then covers empty, old and damaged disks and new learners: the
replica counts again once it has copied the log of a leader confirmed without it.

Details that turned out to matter:

- With four or more voters, confirmation alone is not enough. A forgotten vote may still sit with
  a candidate whom the confirming voters have not met. So ballots end by the clock, within 1.4 s,
  and a leader waits 1.8 s before it starts to confirm.
- A group founded from settings can't tell "new" from "wiped". Its first election needs every
  founder, so a founder that has never voted and meets a log with entries knows that it was wiped.

**Wrong guess.** We first forbade a replica that is behind to campaign. Simulation found a group
stuck for ever: that replica had the longest log, so it refused the others, who were unproven and
needed its vote. Any voter may now campaign, and one that is not sound wins only unanimously.

## Who may vouch

**Problem.** The first release believed the first half of the witnesses to answer. With three nodes that is one of two. Kill C, copy B, append 1,000 events, put the copy back,
freeze A, and start B and C: C agreed with the copy, and all 1,000 were lost. A then gave them up too. The simulation had passed, because it only took images in a calm, when
every witness went on to hear more.

**What can't be done.** To B and C, that history looks exactly like a power cut in which A was lost. So one of the two must wait for an operator.

| option | why not |
|---|---|
| Wait for every witness | One dead witness would stop every restart. |
| Only a witness that has been awake since the disk stopped vouches | After a power cut nobody has been, so one long-dead node would need an operator. |
| Only the last majority that was running may resume | It is safe with any image, but "kill C, later kill B, start C" would need an operator. |

These were compared by reasoning.

**Choice.** The second, with one addition: a witness that restarted vouches once every node that it was hearing has shown that it stopped at the same moment. The keepers and
controllers now witness each other, so the case above is usually proved outright by a keeper. The counter no longer stands still while the disk is in doubt: a flag, synced
with the first count, carries the doubt into any restart or copy. What remains is an image taken within seconds of half of the witnesses losing touch.

**What the simulation found.**

- In 1 of 600 Raft seeds, the node that knew better returned, which let another witness vouch, and its own answer came just too late. The second's wait for objections had been
  counted from the start. It is now counted from when enough have vouched.
- A staged power cut with one node long dead needed an operator in 11 of 16 seeds. We guessed torn logs. In the seed that we traced, one node had still been in doubt before
  the cut, which kept every witness from vouching for anyone, and it was in doubt because simulated nodes never open the consumer groups' shard. Such a node now holds up only
  itself. Torn logs would stop the same case, so a torn log now counts when every living voter votes. The two changes were measured together: 48 such cuts, and no operator.
- With keepers as witnesses, nodes restored together from images were all found old, and no group could elect. Proof from the other role alone now leaves a disk in doubt,
  where nobody can vouch for it.

**What real processes found.** `node vouch` was refused because the audit trail had no leader, which is when it is needed. It is recorded afterwards.

A replica that restarts doesn't know how far it had committed, so it would have truncated in silence. One file for the node now notes that every 2 s.

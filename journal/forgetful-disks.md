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
- The counter stands still until the witnesses have answered. Otherwise an old disk would count its
  way past their record.
- A group founded from settings can't tell "new" from "wiped". Its first election needs every
  founder, so a founder that has never voted and meets a log with entries knows that it was wiped.

**Wrong guess.** We first forbade a replica that is behind to campaign. Simulation found a group
stuck for ever: that replica had the longest log, so it refused the others, who were unproven and
needed its vote. Any voter may now campaign, and one that is not sound wins only unanimously.

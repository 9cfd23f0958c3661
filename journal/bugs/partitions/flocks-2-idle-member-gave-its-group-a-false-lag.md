# flocks-2: a member with nothing to commit gave its group a false lag

**Found by** the tester of lag and groups (a model), in the fix of [estate-2](estate-2-lag-ignored-commits.md).

**How it showed.** Two librdkafka members with client ids of their own began at the end of two partitions, each with 100 events. One got an event and committed it. Both were caught up, yet `consumer lag` showed them 100 and 101 behind, for good.

**Cause.** A member was tied to its group by its own commit, or by joining after the group's first. The idle one did neither. So it was expected at the start of the other's partition, and the group was not known to have begun at the end of the quiet one.

**Options.** Tying at every join would fill a consumer's 100 places with groups that never commit. Remembering joins until the first commit would not survive a change of coordinator, or cover members that joined under 0.3.0.

**Fix.** A heartbeat ties its sender to the group, on each stream that it fetches and on which another consumer is tied to that group.

**Test.** `MembersLagTest`, under both protocols.

**Cost.** A heartbeat adds a few look-ups, and the first after a change to the table reads it through. Until a group's first commit, members with names of their own are still expected on each other's partitions.

The same tester found [flocks-4](flocks-4-exit-before-the-first-commit.md).

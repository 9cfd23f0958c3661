# vigil-4: one disk that was restored from an image of a cleanly stopped node lost acknowledged events

**Found by** the tester of the core (a model).

**How it showed.** A node was stopped and imaged, and started where it reached the other log nodes but no keeper. It acknowledged events with one of them. Its image was put back while both were down. The keepers vouched for it, and it later elected a leader with the node that lacked those events.

**Cause.** The fix of known-2 lets a run take part once all of a group's other voters have heard of it. But nothing made the next start ask any of them.

**Fix.** A disk is trusted only once another voter of each of its groups has answered. Three more things had to change for that to hold:

- A clean stop saved no peers, as its replicas had closed first.
- A second restart during the doubt hid the rollback, once the count had passed the one that the voter knew. The disk now lists its runs since the doubt began, and a later count from any other run shows it to be old.
- A witness that died within half a second forgot a run that it had answered. It now saves first.

**Not chosen.** Dropping the way in by the other voters would stop every restart while the keepers are away. Demoting the replicas when a trusted disk is later shown to be old would not survive a restart before that peer returns. A disk that an operator has vouched for is still not demoted.

**Tests.** `StoppedForAnImageTest.whatIsCommittedOutOfTheKeepersSightOutlivesTheImageOfOne`, and `BrieflyWitnessedTest`.

**Cost.** A node that restarts while both other voters of one of its groups are down stays in doubt. At first its other groups waited too ([clocks-4](clocks-4-restart-beside-a-lost-group.md)). A start waits for one sync at each witness. `disk-count` and the answer gain fields.

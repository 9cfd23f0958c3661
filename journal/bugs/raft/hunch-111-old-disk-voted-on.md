# hunch-111: a disk that was vouched for voted on after it was shown to be old

**Found by** a reader of the code (a model). The simulator then showed it.

**How it showed.** An operator vouched for an old disk. A node that knew better came back, said so, and left again. The disk then helped to elect a leader that lacked acknowledged entries.

**Cause.** Proof that came after the disk was trusted was only recorded. Peers that had been away were no longer asked.

**Fix.** Such proof now takes the vote from each replica that has neither led nor caught up since the start, whoever had vouched. Vouching again is refused in that run, and the peers are asked until they answer.

A new era was weighed, as for proof that comes in time. It would also stop every group that has gone on since, which saves nothing. So a group that has already elected without the lost entries goes on, and a replica that has them keeps them.

**Tests.** `WitnessTest.diskThatWasVouchedForStopsVotingOnceItIsShownToBeOld`, and `groupThatHasGoneOnSinceWrongVouchingIsNotStoppedByTheNews` for the other side.

**Cost.** After `node vouch`, one call a second to each peer that has yet to answer.

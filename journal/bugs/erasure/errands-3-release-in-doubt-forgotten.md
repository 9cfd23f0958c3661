# errands-3: releases in doubt were not finished if a node stopped after `hold add`

**Found by** the tester of the fix for [quorum-4](../keeper/quorum-4-release-left-in-doubt.md) (a model).

**How it showed.** Thirty kept erasures stayed `held`, with no alarm. Each release also took longer than the last.

**Cause.** That fix had the node which took a hold or a release retry every note. Nothing else did, and a release waited for it.

**Fix.** The controller's leader looks at the ledger's version every 5 s. It retries the notes when that has changed, as it begins to lead, and once a minute. No request waits for it, and a failure that lasts raises an alarm.

**Test.** `HeldPeopleTest.aReleaseThatWasLeftInDoubtIsFinishedOnceTheDoubtEnds`, which now kills the node.

**Cost.** Such a release is finished some seconds later. While any is in doubt, each note costs a command to the ledger in each round.

# storm-28: a recovered partition had no leader after further faults

**Found by** the simulation, in `recovery` seeds 102000115 and 102000723 at e5e561b0. It has not been shown on real processes.

**How it showed.** A partition had been recovered, and still had one voter and two learners. After more faults, that voter was behind in one seed and unproven in the other. The partition still had no leader a minute after the faults ended, with `no-leader` and `disk-unvouched` raised.

**Cause.** A reviewer of the known issues (a model) traced both seeds. The lone voter had sent entries before syncing them, and lost them in a power cut. Not being sound, it needed its learners' consent.
Their logs were longer (34 entries against 33, and 52 against 49), so they refused for ever, and a learner can't stand itself.

**Fix.** A learner is sent only committed entries (`PeerProgress.lastToSend`). Its refusal then always means that the candidate lacks something that was committed.

The first design held back unsynced entries only while a group has one voter. But the fix of [storm-27](../cluster/storm-27-former-voters-elect-a-leader.md) asks the learners of every group, and with that fix alone a test hung a group of three voters in the same way.

**Tests.** `FormerVotersTest.aLearnerDoesNotHoldUpTheVotersForAnEntryThatTheirLeaderNeverSynced` and `norTheLoneVoterThatARecoveryLeft`. They replace the test of the first seed, whose run changes with almost any commit.

**Cost.** A learner is one commit behind. Voters get entries as before.

# buckets-4: after a takeover, an older keeper was not shut out

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** A keeper came back on 0.3.0 after a takeover by 0.4.0. No append was acknowledged until it was stopped.

**Cause.** The keepers went by the dead cluster's release, and so let it vote and lead. The log nodes turned it away.

**Fix.** The heir's greeting names its release. A keeper stores that, and demands it of the other keepers. It doesn't of the old cluster's nodes, which must still hear that they are fenced.

**Test.** `InheritedKeepersTest.theKeepersTurnAwayAKeeperThatIsTooOldForTheHeirButNotTheOldNodes`.

**Cost.** None beyond [buckets-6](buckets-6-unreachable-keeper-kept-the-lead.md)'s.

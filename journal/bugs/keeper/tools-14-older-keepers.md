# tools-14: a takeover in the middle of an upgrade stopped the older keepers

**Found by** the tester of the operator's tools (a model).

**How it showed.** Two of four keepers ran 0.1.0. A takeover by the new release succeeded, and they stopped on its first `Witness` entry.

**Cause.** A restored cluster switches releases by its own nodes alone, and the ledger's leader committed whatever it could read itself.

**Fix.** Keepers name their release in their answer to `keeper.settle`. A takeover refuses, by name and before it fences, while a running keeper is older. The caller checks that, since the leader may be the older one.
`KeeperReleases` also has the leader refuse any request that is newer than the keepers' own cluster, until every running keeper has this release.

A keeper that is down holds nothing up. It may be lost for good, and unadopted keepers can't be replaced. If it returns on an older release, it stops until it is upgraded, as any older node does after a switch.

With every keeper on 0.1.0, `local restore` still waits 120 s for its first node, and fences nothing. Its message now says to upgrade the keepers.

**Test.** `OlderKeepersTest`.

**Cost.** Two optional fields. A takeover needs the keepers upgraded first, as the manual already said.

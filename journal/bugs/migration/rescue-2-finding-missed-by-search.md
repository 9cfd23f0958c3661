# rescue-2: the search after an upgrade passed an event that may hide someone

**Found by** the tester of backups, takeovers and upgrades (a model).

**How it showed.** 0.2.0 sealed a damaged event under its buyer alone, though it had a seller's name. After the upgrade the seller became `erased`, and was served. rescue-16 is the same for a person whom a schema's next version had renamed.

**Cause.** The search asked only whether an event lacked the key of someone whom it names.

**Fix.** It also finds an event that lacks the quarantine key and would now be under it. It finds one that would now be refused, unless an earlier version of the policy kept such events, and under an unamended policy a quarantined one that lacks someone's key. `Misplacement` now judges for streams and backups alike.

**Test.** `EarlierReleaseTest.anEventThatMayHideSomeoneAndLacksTheQuarantineKeyIsFound` and `soIsOneWhoseValuesWentToAnotherPersonAndWouldNowBeRefused`. `GeneratedSchemasTest` checks that it finds nothing in what this release seals.

**Cost.** More streams need a migration after the upgrade, such as one with damaged events from 0.1.0.

# kin-1: a search took an unfinished import for the whole stream

**Found by** the tester of whole people (a model).

**How it showed.** By reading, and then in the test. An import copies the oldest events first. So someone whose latest order was still at the source passed for inactive, a rival's claim there raised no doubt, and an erasure destroyed links that had yet to arrive.

**Cause.** The search counted only streams with no policy, and lost keys, as gaps.

**Fix.** A pass's first answer names the streams with a policy that are being imported. If one declares links, every row is `unchecked`. If none does, only the own rows of a sweep for the inactive are. It holds until the promotion, even if the import has caught up, since the source still takes events.

**Test.** `WholePeopleTest.anUnfinishedImportMayHaveALinkARivalOrAVisitToCome`.

# registry-7: after a restore, a waiting erasure was declared erased

**Found by** the reviewer of the registry (a model).

**How it showed.** An erasure waited for a plaintext backup. The log nodes were restored from earlier images, whose list of copies was empty, and the person became `erased`.

**Cause, fix and cost** are those of [known-1](known-1-restored-controller.md).

**Test.** `RestoredControllerTest.aForkThatGrewWhileTheKeepersWereAwayGivesWayToThem`.

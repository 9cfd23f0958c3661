# hunch-1: `cluster recover` gave up the keepers' newer metadata

**Found by** a tester of recoveries (a model), by reading. The simulator then showed it.

**How it showed.** A controller node was put back to an image and recovered while the keepers were away. When they returned, they took its old metadata, and every change since the image was lost. That includes policies and the list of plaintext copies, on which `erased` rests.

**Cause.** An image that counts one more recovery covers every earlier one, so that all nodes accept it. The recovery asked only the nodes that happened to answer.

**Fix.** A recovered controller answers nobody until half of the keepers have given their stamps, and goes on from theirs if it lacks it. It also waits to hear whether its disk is old, since only then are the restored disks listed again. The command refuses beforehand if too few answer.
So a recovery no longer begins in the state in which only administrators are served. That remains while the ledger has no leader just afterwards: nothing else says who was revoked.

Letting the keepers' image win when they return was rejected. After an ordinary recovery it would drop every later change for the sake of one that is slightly newer.

**Tests.** `RestoredControllerTest.aRecoveryOfOneRestoredNodeIsRefusedUntilTheKeepersCanSayWhatItLacks` and `aRecoveryThatTheKeepersLeaveWaitsForThem`.
Two older tests recovered with no keeper running. One now starts two keepers that lack its change, and the other cuts off only the ledger. That left their assertions unchanged. The fix of vigil-5 later narrowed what the second lets an administrator do.

**Cost.** `cluster recover` needs half of the keepers, if only on empty folders.

# operations-7: a drill lost the keepers after `keeper replace`

**Found by** the reviewer of operations (a model).

**How it showed.** Once the new keeper led, the drill served nothing and could not take over.

**Cause.** Its list of keepers was fixed when it was made.

**Fix.** See [registry-1](../cluster/registry-1-borrowed-keepers.md).

**Test.** `BorrowedKeepersTest.itFollowsThemAsTheyAreReplacedAndThroughItsOwnRestart`.

**Cost.** A drill that is down while every keeper that it knows is replaced still loses them.

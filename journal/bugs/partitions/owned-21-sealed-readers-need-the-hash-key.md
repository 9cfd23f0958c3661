# owned-21: if every log node restarts while the keepers are away, `sealed` consumers wait at live events

**Found by** the builder of live blocks (a model).

**How it shows.** They wait at live JSON events until the keepers are back, though they need no person's key. 0.5.0 served them.

**Cause.** [Live blocks](../../live-blocks.md) lack key ids, so reading one takes the hash key, which a node gets from any peer that has it.

**The bug is still open.** Proposed: store key ids in new blocks, at 20 bytes an event. That changes the format.

**Test.** `testing/bugs/partitions/owned-21.py` is expected to fail.

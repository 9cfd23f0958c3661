# remade-4: a consumer on `latest` still lost the first events of a remade stream

**Found by** the tester of the fixes to disks and clients (a model).

**How it showed.** It polled the empty stream, was told that it was out of range, and asked for the latest offset after five events had come.

**Cause.** What was left of [kafka-3](kafka-3-remade-stream.md): an empty partition ended at 0 until its first append.

**Fix.** That of [remade-1](remade-1-start-moved-under-a-commit.md). The consumer's position is now in range, so it waits.

**Test.** The same.

**Cost.** None.

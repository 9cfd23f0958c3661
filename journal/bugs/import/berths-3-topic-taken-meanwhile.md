# berths-3: a repeated import was refused for a stream that its own job had just made

**Found by** `DrawnEstateTest`, on a busy machine.

**How it showed.** `stream import --match` said "Stream exists already" of a topic that had just appeared.

**Cause.** The command looked for the import in the metadata of its start, and for the stream in the newest.

**Fix.** If a topic has been taken meanwhile, the command judges them all again.

**Test.** `DrawnEstateTest`, which meets the race only now and then.

**Cost.** None.

# hunch-71: a deletion by topic id could take a later stream of that name

**Found by** the tester of clients (a model), by reading.

**How it showed.** Only in simulation, where a deletion that was meant for the old stream removed the new one.

**Cause.** The listener turned the id into a name, and the deletion looked the name up again after its audit record was written. The stream could be made again in between.

**Fix.** `stream/delete` takes an optional `id`, which the listener passes on.

**Test.** `ErrandsTest.aDeletionByIdLeavesALaterStreamOfThatNameAlone`.

**Cost.** One more member of that request.

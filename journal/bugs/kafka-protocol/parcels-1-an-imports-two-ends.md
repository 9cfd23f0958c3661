# parcels-1: during an import, a new `--start latest` group was sent the source's old history

**Found by** the tester of clients and connectors (a model).

**How it showed.** The group was stored at the copy's end, 1,156 of 30,000. One with `auto.offset.reset=latest` beside it got no old event.

**Cause.** `GroupStarts` asked the local log for its end, and cut a recorded place down to it. `FetchApi` asks the source.

**Fix.** Both ask `Sources`, and on an import no place is cut down. A position that the copy has yet to reach is withheld from the clients that would reset, which is now checked after the declared starts.

**Test.** `ImportedEndsTest.aGroupThatStartsAtTheLatestIsGivenTheSourcesEnd`.

**Cost.** Such a group waits while the source is away.

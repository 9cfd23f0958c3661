# lanterns-4: "Erasures go on" is green while a second migration's backfill holds them up

**Found by** the tester of the console (a model).

**How it shows.** The strip is green for the whole backfill, while a request stays at `key-destroyed`. The panel below it names the stream.

**Cause.** `effects` in `nodes.js` relies on `erasure-blocked`, which is not raised while a backfill runs.

**The bug is still open.** Proposed: make the strip amber, as it is before and after the backfill.

**Test.** None shows it. The fault is in the page, and not in an answer of the API.

# ledger-1: a release that a paused node read late lifted a later hold

**Found by** the tester of the fixes to holds (a model).

**How it showed.** The command gave up on a paused node, and succeeded on another. A new hold was placed, the first node went on, and she was erased.

**Cause.** The fix for erasure-5 read the ledger's version when a node got to the request.

**Fix.** The command takes the version from the `erasure/show` that it begins with, and sends it with every try.

**Test.** `HeldPeopleTest.aReleaseThatANodeReadsLateLiftsNoLaterHold`.

**Cost.** Two optional members of the API.

**Still open.** A paused node still carries out other requests late, such as `stream delete`, and a release over HTTP with no `as_of`.

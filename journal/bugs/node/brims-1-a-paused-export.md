# brims-1: a paused export held up its user's backups

**Found by** a tester (a model), as a lead from reading. The fixer of [stokers-1](stokers-1-a-backup-of-large-events.md) (a model) confirmed it in a test with a real HTTP server.

**How it showed.** A caller stopped reading a large answer. The node's write never ended, and the same user's next export or chunk never got room.

**Cause.** An answer holds its room in `ADMIN_ANSWERS` until it is written, and a write had no time limit.

**Fix.** `StallWatch` closes the connection once the caller has taken nothing for [two minutes](stevedores-1-a-slow-reader-was-cut-off.md), and another request is waiting for that room. The command asks again when it is resumed. A slow reader that holds nobody up is left alone.
A request that stops arriving was already ended after 60 s.

**Test.** `BodiesTest.aCallerThatTakesNoneOfItsAnswerLosesItsRoomToOneThatWaits`, which timed out with the closing turned off.

**Cost.** A program of one's own that pauses within a large answer may have to ask again.

# trails-9: appends that wait for keys can hold up all others

**Found by** the fixer who tried the testers' leads (a model). **Open.**

**How it showed.** In simulation the key shards lost their majority, and twenty connections each sent a new person. An append for a known person was then unanswered after 3 s. Beside three, it was stored.

**Cause.** A request keeps at least 256 KiB of the sealing room while it waits up to 5 s for a key. That room is a 32nd of the node's memory, so 8 requests fill it in the simulator, and by that sum 256 at 2,048 MB.

**Weighed, and not tried.** Giving the room back during the wait means scanning every request with a new person twice. Doing so only after a second shortens the delay, and doesn't end it. A share for plaintext doesn't help known people. Each changes the path of every append, and needs measuring.

**Test.** `SealingRoomTest.soDoMoreThanTheRoomHolds`, which is expected to fail.

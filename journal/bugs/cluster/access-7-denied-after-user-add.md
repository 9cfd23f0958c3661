# access-7: `user add` could return while a cut-off node still denied the user

**Found by** the reviewer of access control (a model).

**How it showed.** In 2 of 196 simulated timings, a node was current and lacked the user when the command returned.

**Cause and fix.** The controller gave up on a node 3 s after its last watch, but a later `latest` call let it deny for 2.5 s. That call now counts as contact too.

**Test.** `NewUserTest`.

**Cost.** A command may wait up to 0.7 s longer for a node that has just stopped.

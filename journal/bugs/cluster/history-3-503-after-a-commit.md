# history-3: changes were answered 503, "nothing happened", and had been made

**Found by** the tester with a recorded history (a model).

**How it showed.** The controller lost its majority just after `stream delete`, `grant` and `user add` had committed. All were answered 503. The new user's secrets were never given.

**Cause.** The wait for the change to spread failed as `unavailable`, which was true of the wait, and was passed on as the answer to the request.

**Fix.** `AuditedCall`, which every change passes, turns such a failure into `timed-out` if the node has sent a commit of metadata meanwhile. That covers every later step of every handler, which a fix in `awaitSpread` would not.
`UserAdmin` goes on when the wait fails, so it gives the secrets and enforces a loss.

**Tests.** `UserAdminTest.anOperationThatFailsAfterItsCommitDoesNotSayThatNothingHappened` and `secretsAreGivenThoughTheControllerIsLostJustAfterTheCommit`.

**Cost.** A request that did nothing may be answered 504 if another on the same node committed meanwhile.

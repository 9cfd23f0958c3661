# access-1: a removed administrator's request was carried out a minute later

**Found by** the reviewer of access control (a model).

**How it showed.** A request's headers were sent, its user was removed, and its body came 30 s after the removal had returned. It was answered 200, and made another administrator.

**Cause.** `ApiHandler` checked the token, the lease and the grant once, before it waited for the body.

**Fix.** It checks all three again after the body, after the audit record, and before it answers a query. A change of users or grants also checks its caller inside its transaction, since that may be retried for seconds.
`session`, `cluster status`, `alarms` and the metrics still need no lease, but refuse a user whose revocation the keepers have reported to a cut-off node.
Any other action that was admitted in time may still finish after the revocation, within its own time limit.

**Tests.** `AccessTest.aRequestWhoseBodyComesAfterItsUserIsRemovedIsRefused`, and `UserAdminTest.aRequestThatIsHeldUpUntilItsAdministratorIsRemovedDoesNothing`.

**Cost.** Up to three more look-ups of a token for each admin request.

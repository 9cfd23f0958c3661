# charters-3, charters-7: `shredlog login` fails with Keycloak's PKCE, and loses Okta's groups

**Found by** the tester of the code against outside programs (a model).

**How it shows.** A Keycloak 26.5.6 client that demands PKCE refuses the command (charters-3). With an issuer that puts groups in a renewed token only if asked, the operator loses them at the first renewal (charters-7). Okta's users report that it does so. Only a mock was tried.

**Cause.** `IssuerClient.signIn` sends no challenge, and `refresh` no scope.

**The bug is still open.** Proposed: send both, as RFC 7636 and RFC 6749 allow.

**Test.** `testing/bugs/cli/charters-3.py` and `testing/bugs/cli/charters-7.py` are expected to fail. charters-3 needs Keycloak, in the folder that `KEYCLOAK` names.

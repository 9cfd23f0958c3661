# charters-3 and charters-7: sign-ins failed with Keycloak, and lapsed with Okta

**Found by** a tester (a model) who read the code against the outside programs that it talks to.

**How it showed.** A Keycloak client that demands PKCE refused `shredlog login`. An issuer that renews only the scopes that are named, as Okta's users report, dropped the groups at the first renewal.

**Cause and fix.** The command sent neither. The device flow now has a challenge, and a renewal names the scopes, or none if they are refused. Okta itself has not been tried.

**Test.** `IssuerClientTest`.

**Cost.** None.

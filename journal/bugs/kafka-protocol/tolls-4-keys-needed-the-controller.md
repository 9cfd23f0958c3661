# tolls-4: with no controller, a withdrawn signing key went on working

**Found by** a tester (a model), on a running cluster.

**How it showed.** Two of three controllers were killed, and the issuer replaced its key. The old key still logged clients in, and the new one did not.

**Cause.** A node kept fetched keys only by storing them in the metadata.

**Fix.** It goes by its own answer until that is stored, or until the stored keys change. Each node that has been shown an issuer's tokens asks every minute, so none depends on another's reaching the issuer.

**Test.** `OperatorTokensTest.withNoControllerANodeGoesByTheKeysThatItHasFetched`.

**Cost.** The issuer gets two requests a minute from each such node, and not from one.

# tolls-4: without the controller, a withdrawn signing key goes on working, and the new one logs nobody in

**Found by** the tester of clients (a model).

**How it shows.** 130 s after the issuer had replaced its key, and after 15 fetches of the keys, only a token under the withdrawn one could append.

**Cause.** `SigningKeys.store` keeps what it fetches only in the metadata, and `TokenIssuer` reads only that.

**The bug is still open.** Proposed: a node goes by the keys that it has fetched itself while it can't store them.

**Test.** `testing/bugs/kafka-protocol/tolls-4.py` is expected to fail.

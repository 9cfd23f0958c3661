# latches-4, latches-5: admin requests are checked only after they have taken memory and disk

**Found by** the tester of rights and bad input (a model).

**How it shows.** A user with only `export` runs a node out of memory with two requests of 16 million one-digit ids (latches-4). Twelve refused requests with a `ref` of 30 MB add 346 MB to the audit trail, for ever (latches-5).

**Cause.** `Bodies` counts a request by its bytes, and `AuditedCall` copies and records it before the handler has checked anything.

**The bug is still open.** Proposed: `Bodies` checks once, before the audit record: at most 300,000 tokens, 200 characters for a `ref`, and 64 KiB for other members on routes that need no `admin`.

**Test.** `testing/bugs/node/latches-4.py` and `testing/bugs/node/latches-5.py` are expected to fail.

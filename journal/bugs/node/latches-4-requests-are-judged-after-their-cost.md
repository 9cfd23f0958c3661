# latches-4, latches-5: admin requests are checked only after they have taken memory and disk

**Found by** the tester of rights and bad input (a model).

**How it shows.** A user with only `export` runs a node out of memory with two requests of 16 million one-digit ids (latches-4). Twelve refused requests with a `ref` of 30 MB add 346 MB to the audit trail, for ever (latches-5).

**Cause.** `Bodies` counts a request by its bytes, and `AuditedCall` copies and records it before the handler has checked anything.

**Fix.** On a route that needs no administrator, `Bodies` counts a large request's tokens before it builds anything of them, and refuses over 300,000. `AuditedCall` refuses such a route's request, before it is recorded, if a value that the trail would keep has over 16,000 characters. That covers a release's `ref` in the ledger too.

An administrator's routes keep their sizes, since lists of offsets and backups' catalogues are long.

**What is left.** Many requests still add to the trail without end, at up to 16,000 characters a value. A list is charged by its bytes, and not by the objects that it becomes, which for one request are about 15 MB at most.

**Tests.** `BodiesTest.aListIsCountedBeforeItIsRead` and `AuditedLoginsTest.onlyAnAdministratorsRouteRecordsAVeryLongValue`.

# stewards-4: a takeover put back a deleted stream's declarations

**Found by** the tester of the fixes to takeovers (a model).

**How it showed.** After the backup a stream was deleted and made again, and its consumers were declared anew. After a takeover one skipped new events of a type that it had added, and a `sealed` one got a name in the clear.

**Cause.** `Succession.replaceDeclarations` and `LaterGroups` went by the stream's id, but clients go by its name.

**Fix.** Both go by the name. Taking every declaration would open the deleted stream's events to consumers that never had them, so such a consumer is left undeclared.

**Test.** `SuccessionTest.aNamesakesDeclarationsStandButOpenTheDeletedStreamToNobodyNew`.

**Cost.** A consumer that read only the later stream `open` is refused until it is declared again.

# trials-13: a consumer that rebuilt its copy with kept values was later confirmed

**Found by** the tester who tried the leads on erasure (a model).

**How it showed.** It missed an id, rebuilt its copy with her kept invoice, and was declared purged. After the keep's end its commit confirmed the purge.

**Cause.** `consumer purged` deleted the only record of what it had missed.

**Fix.** That now moves the position in [ends-3](ends-3-late-consumer-confirmed.md)'s note past what was missed, and records how far keys were destroyed then.

**Test.** That of ends-3.

**Cost.** One more write to the ledger.

# crossings-7: a less cleaned replica of the source acquitted a missed tombstone

**Found by** the fixer of imports and logins (a model), from a lead.

**How it showed.** In a seeded test, the tables differed, and comparing with a replica whose cleaner was behind found nothing. No real broker's leader was changed.

**Cause.** `OrphanRows` suspected only rows that the source lacked, and took any later record there as one that we would get.

**Fix.** A record that we have missed replaces nothing. After a missed tombstone the logs are read again, for the rows that it deletes.

**Test.** `OrphanRowsTest`.

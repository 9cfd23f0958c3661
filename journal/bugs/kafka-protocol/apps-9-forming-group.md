# apps-9: joining a classic group that was forming ended the consumer

**Found by** the tester of clients and connectors (a model).

**How it showed.** A consumer on `group.protocol=consumer` that started 150 ms after a classic member got `UnknownServerException`.

**Cause.** Kafka's coordinator throws when it converts a classic group that has not chosen its protocol yet.

**Fix.** An unknown error on joining is answered as `COORDINATOR_LOAD_IN_PROGRESS`, which clients retry. The coordinator still logs the exception.

**Test.** `ListenerEdgesTest.aMemberThatJoinsWhileAClassicOneFormsTheGroupIsToldToTryAgain`.

**Cost.** A join that fails for another unknown reason is retried until the application's own time limit.

# hunch-48: a request whose batches were too large together was stored in part, at every try

**Found by** the tester of clients and connectors (a model), by reading. A test then showed it.

**How it showed.** Sealing would have added over 192 MiB to one request. Five batches were stored, and the sixth was to be tried again. By its source kafkajs sends all six again, so it never gets through, and stores the five each time unless it is idempotent.

**Cause.** The answer assumed a client that retries only the partitions that failed.

**Fix.** The whole request gets `MESSAGE_TOO_LARGE`, and nothing is written. The Java client, which is known by name, is still told to retry the rest. Storing the batches in rounds was rejected, since a later one may turn out to be invalid.

**Test.** `CrowdedAppendTest.batchesThatAreTooLargeTogetherAreAllRefusedToAClientThatMaySendThemAllAgain`.

**Cost.** Sarama and kafka-python can't be told from kafkajs, so they too must send smaller requests.

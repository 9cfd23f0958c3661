# tolls-1, tolls-2: kafka-go and kafkajs stay with a node that is cut off from the others

**Found by** the tester of clients (a model).

**How it shows.** kafka-go's consumers read nothing for as long as their first address is cut off (tolls-1). All 12 kafkajs producers with the manual's endless retries failed for good or hung, though another node led within 5 s (tolls-2). With the node killed, the producers go on. Nothing is lost.

**Cause.** kafka-go always asks the first address that it can dial. kafkajs repeats Metadata on the connection that it has, and `Directions.give` never hangs up on it.

**The bug is still open.** Proposed: a node that knows that it is cut off stops accepting connections, or names the last known nodes, and closes kafkajs's connections between requests.

**Test.** `testing/bugs/kafka-protocol/tolls-1.py` and `testing/bugs/kafka-protocol/tolls-2.py` are expected to fail. tolls-1 needs `testing/acceptance/install-current-clients`.

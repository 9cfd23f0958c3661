# tolls-3: withdrawing a signing key gives running clients final denials

**Found by** the tester of clients (a model).

**How it shows.** Open connections are told `TOPIC_AUTHORIZATION_FAILED` until their old token expires, though their clients have new ones. librdkafka failed 30 of 30 sends, and a kafkajs consumer stopped for good.

**Cause.** `TrustedIssuers.stillHolds` closes the connection only for an expired proof. For a withdrawn key it returns false, which `Guard.sender` makes a denial.

**The bug is still open.** Proposed: close the connection, as at expiry.

**Test.** `testing/bugs/kafka-protocol/tolls-3.py` is expected to fail.

# moves-2: a consumer that moved by the manual was refused

**Found by** a tester who moved an estate to a secure cluster as a new user would (a model).

**How it showed.** Every step of the runbook succeeded, with `--acls`. The consumer changed its address, and each fetch failed with `TOPIC_AUTHORIZATION_FAILED`, though `user list` showed `read` and `open`. Only the alarm `consumer-refused` said why.

**Cause.** On a secure cluster a sealed stream serves only declared consumers. The migration declares those that it knows, and one that is still at the source is not known. The runbook named no such step, and its test uses an open cluster.

**Fix.** `--acls` declares each user to whom it gives `open`, once the streams exist, and leaves an existing declaration alone. The runbook says to declare the others.

**Not taken.** Serving whoever has `open`, with no declaration: that would change what every secure cluster allows, and receipts name consumers by their declarations.

**Test.** `ImportedAclsTest`.

**Cost.** One call for each 200 readers. Receipts name every user whom the source let read, even one that never does, until `consumer remove` and `consumer purged`. The command makes grants and declarations itself, so one that is interrupted must be run again.

# proofs-1: the runbook deleted topics that were never imported

**Found by** the tester of leads on takeovers and imports (a model).

**How it showed.** Step 6, run as printed, deleted a topic that a `!` had left out. It was then in neither cluster.

**Cause.** The manual gave Kafka's tool a fixed pattern.

**Fix.** Promotion and `import-status` print the command, with the name of each promoted topic. Dots are escaped, since the tool takes a regular expression.

**Test.** `EstateRunbookTest` runs the printed command beside a topic that differs from an imported one by a dot.

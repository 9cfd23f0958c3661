# hunch-77: a takeover stops half way while one zone of six keepers is lost

**Found by** the tester of the operator's tools (a model), from reading, and shown on real processes by the fixer of remade streams (a model).

**How it showed.** It fenced the old cluster, and then failed with "Group ledger-0 is not available". It finished after `keeper adopt`, one `keeper replace` in a third zone, and a second run.

**Cause.** It must destroy the slots of lost keys, which takes a new root, and so keepers in three zones.

**Still open.** The manual has the way on, but the message doesn't name the cause. No test shows it.

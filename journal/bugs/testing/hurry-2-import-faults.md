# hurry-2: `ImportFaultsTest` failed once in CI

**Found by** CI, whose output didn't name the method. So the cause is unknown. The reader of the checks (a model) listed five candidates, and all are mended.

| candidate | change |
|---|---|
| Four topics were promoted as soon as their imports began, and promotion waits only 5 s. | The tests first wait for the copy, as the runbook does. |
| Promotion gave up on one failed pass over the source's groups, which could even be an earlier pass. Its 10 s of retries also ran inside a call of 15 s. | `Positions` repeats a failed pass for those 10 s, and the call allows for two whole passes. |
| A sleep stood in for a note that nothing awaited. | [hurry-1](../import/hurry-1-deleted-group-follows-the-source.md) |
| Kafka's controller answers before the broker has applied an ACL. | The tests wait until the broker lists it, or no longer does. |
| Two cases killed every node with no `finally`, so one failure failed the rest. | They restart the nodes in any case. |

**Cost.** With the source's groups unreadable, promotion is refused after 10 s, and not at once.

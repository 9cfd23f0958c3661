# checks-4: `consumer-missed-type` is raised beside transactions

**Found by** the checker of the promises (a model), in `testing/history/run edge transactions` at f7032a39.

**How it showed, and the likely cause.** [The sixth failure of those checks](../../checks-before-0.4.0.md#what-the-failures-were).

It has since been shown and fixed, as [record-1](../partitions/record-1-an-aborted-event-raised-consumer-missed-type.md).

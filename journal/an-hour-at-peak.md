# An hour at peak load, and killed leaders

## The questions

[Brief leases](quick-fail-over.md) had been timed only at 2,000 appends a second.

1. **Does an hour at 150,000 appends a second, with 300 consumers and no fault, have no election?**
2. **At that load, do appends stop for a second at most when the leader of a partition, a key shard, the keepers or the controller is killed?**

The smallest cluster that carries the load is one machine of 32 cores with nothing else to do. The machine on which we build can't be spared for an hour.

# checks-3: people may be called erased just after an old image returns (open)

**Found by** the checker of the promises (a model), in `testing/history/run 701 --secure --nodes 5` at f7032a39.

**How it showed.** [The third failure of those checks](../../checks-before-0.4.0.md#what-the-failures-were). The rule that broke has [a false alarm of its own](../../two-false-alarms-in-the-fault-tests.md), so this may be no bug.
In four directed runs, a node that was frozen at the first `erased` had none of the values, but their timing was slower.

**Next.** Mend the rule, so that it scans the node's real folder as soon as `erased` is seen.

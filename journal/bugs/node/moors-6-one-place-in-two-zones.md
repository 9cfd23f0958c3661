# moors-6: one place passed for two zones

**Found by** a tester (a model) who tried files as people save them.

**How it showed.** `cluster init` accepted `zone: a` beside `zone: A`, and one host in two zones. One loss could then take most replicas, or most keepers.

**Cause.** Zones were compared as written, and hosts only together with their ports.

**Fix.** `Places` compares zones by their looks, as consumers' names are, and hosts by their address or lower-case name. `cluster init` and the controller's `node/add` refuse by it, and a running cluster raises `zones-unsound`. Holding zones to the rule for nodes' names was weighed, but would keep a cluster with `rack 1` from growing.

Nodes that are all on one host are excused, as on loopback. Nobody can take that for redundancy, and a test of remote clients needs it.

From 0.7.0, `cluster init` and `node add` also compare the addresses that names have where the command runs. The controller still goes by spelling, since its logic has no resolver and must not block. So two names of one machine that an earlier release accepted raise no alarm.

**Test.** `LayoutRulesTest.aNewClusterHasNoPlaceUnderTwoNames` and `PlacesTest`, with `twoNamesOfOneMachineAreOnePlace`.

**Cost.** The controller looks through its nodes every 10 s.

# berths-2: passing clocks on made a lone keeper's work grow with the square of the cluster

**Found by** `ScaleScenarioTest`.

**How it showed.** With 128 log nodes a keeper sent 2.2 MB during a fail-over, against 0.35 MB with 64.

**Cause.** wards-1's fix asked for hearsay from the nodes that are drawn by zone. A zone's only node is drawn by all, and each answer lists all.

**Fix.** Hearsay is asked of nodes that are drawn without regard to zones.

**Test.** `ScaleScenarioTest.noMachinesWorkGrowsWithTheSquareOfTheCluster`.

**Cost.** A few more connections.

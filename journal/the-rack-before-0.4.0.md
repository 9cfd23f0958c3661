# The rack and the curve, just before release 0.4.0

## The questions

1. **What does the release score on `rack`, beside 0.3.0 on the same machines, with every check run to its end?** [The last comparison](the-rack-against-0.3.0.md) was of an earlier build, and four of its six runs were stopped early. One machine has neither the 72 server cores nor the disks.
   Each of three racks runs both builds in turn.
2. **With [deputies](bugs/partitions/zones-2-retries-in-a-large-cluster.md), are groups' coordinators still hubs on 300 one-core nodes, and what still makes producers retry?** The simulator has no coordinators, and charges nothing for a handshake. The curve's points at 12 and 300 run once each.

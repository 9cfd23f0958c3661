# lenders-6: `node remove` took a zone's last node without a word

**Found by** the tester of the core (a model).

**How it showed.** With nodes in zones a, a, b and c, removing c's left two replicas of every group in zone a. Without that zone no append was acknowledged.

**Cause.** A drain counted nodes, and not zones.

**Fix.** It is refused if it would take a role from three zones to two, until a node is added. A node that is down can still go, since its zone may be lost for good.

**Test.** `RedundancyTest.aThirdZonesLastNodeGoesOnlyOnceItIsReplacedOrLost`.

**Cost.** Such a node can't be emptied for maintenance. It can still be stopped.

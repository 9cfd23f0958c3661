# clients-8: kafkajs took "try another node" for a wrong password

**Found by** the tester of clients (a model).

**How it showed.** A user was added while one node was cut off. kafkajs tried that node first, and gave up for good.

**Cause and fix.** The node closed the connection inside the SCRAM exchange, where kafkajs takes any failure as final. A node that has heard from neither the controller nor the keepers for 2.5 s now closes it at the handshake. One that hears the keepers learns of the user from them.

**Test.** `ScramLoginTest.aNodeThatHearsFromNobodyClosesTheConnectionBeforeTheExchange`.

**Cost.** Such a node takes no new logins for the last 2.5 s of its lease.

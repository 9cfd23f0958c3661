# latches-3: one client with no token can shut everyone out of the admin port

**Found by** the tester of rights and bad input (a model).

**How it shows.** While one address holds 1,000 connections that have each sent a byte, every other connection is closed at once. Nothing is logged.

**Cause.** `AdminServer` has only the JDK's limit, for all callers together, and the JDK's server doesn't say when a connection opens or closes.

**The bug is still open.** Proposed: move the port to Netty, allow 10 s for the handshake and headers, and when it is full close the oldest tokenless connection of the address with most.

**Test.** `testing/bugs/node/latches-3.py` is expected to fail.

# gauges-1: a right password was refused once (open)

**Found** by the stand-in's checker, in [its run on busy hosts](../../where-the-stand-ins-time-goes.md), at `d0ef5320`.

**How it showed.** One of 300 Java consumers, each logging in to 36 nodes by SCRAM over TLS, got `SaslAuthenticationException` from one node, as the consumers started. That node logged that its password was wrong. It was that run's only failed login.

**Seen again** at `fa7d983a`, in the first of [six runs](../../where-the-stand-ins-time-goes.md#old-and-new-in-turn), on hosts that took about 8%. Four consumers were refused as they started. Three were in one client process, and two nodes refused them within 80 ms, which points at the client. That build's other two runs had none, and nor had 0.5.0's three, with the same clients.

**What is known.** That message means that the user was found, the nonce was right, and the proof fitted neither the present credential nor a former one. `ScramExchange` shares no state between connections. Reading it found no cause.

**Not ruled out.** That the node had another credential for that user, as it might if `user add` had been sent twice; or a fault in the client.

**Test.** None.

**The question for twelve machines.** It recurs once in tens of thousands of logins, too seldom for a shared machine. Which value of the exchange differs between the two sides?

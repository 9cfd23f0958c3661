# gauges-1: a Java client sometimes blanks its own password (open, in the JDK)

**Found** by the stand-in's checker, in [its run on busy hosts](../../where-the-stand-ins-time-goes.md), at `d0ef5320`.

**How it showed.** Five times in two runs, one of 300 Java consumers got `SaslAuthenticationException` as they all logged in by SCRAM. The node logged that its password was wrong. Three were in one client process, within 80 ms.

**Cause.** The JDK's `PasswordCallback` has a cleaner that fills its password with blanks once the callback is unreachable. `getPassword` clones that array, with no `reachabilityFence`. Kafka's `ScramSaslClient` makes no use of the callback after that call.
So in compiled code the callback is dead during the clone. If the clone's allocation starts a collection, and the cleaner gets a core first, the client signs with blanks. The node is right to refuse it. We used Temurin 25.0.3 and Kafka's client 4.4.0.

**How we knew.** Fresh JVMs of 300 consumers, on six cores, logged in to a local cluster. Seven of about 600,000 logins failed. That needed a few machines for some minutes.

| step | what it showed |
|---|---|
| Reading both sides for shared state | None |
| 250,000 key derivations on 300 threads, half under forced deoptimisation | All right. We had suspected the compiler's SHA-256. |
| Checking the client's derivations in real logins | All right, **but wrongly:** we had wrapped a method that the client never calls, and so blamed the server for a while. |
| Logging every value on both sides | The messages and the node's key were right. The client's key differed from that of its own other logins. |
| Wrapping the right method | Each derivation was right, but a JVM with a failure had used 301 passwords for 300 users. We didn't print the extra one. |
| 40 threads that only set and get a long password | 1,046 of 265,303 reads had blanks. With a `reachabilityFence`, none of 193,305 had, and nor did any in the interpreter. |

```java
var callback = new PasswordCallback("Password:", false);
callback.setPassword("s".repeat(20_000).toCharArray());
new String(callback.getPassword()).contains(" "); // Sometimes true, with -Xmn32m.
```

**Remedy.** Make the client again. A `sasl.client.callback.handler.class` that keeps its last callbacks in a field prevents it, and the benchmark's clients have one, `KeptCallbacks`. With 40 threads and a long password, 56 of 70,492 reads through Kafka's own handler had blanks, and none of 62,116 through that one.

**Test.** None, since the fault is not in our code.

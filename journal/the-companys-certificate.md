# The company's certificate

**The problem.** Nodes showed only certificates of the cluster's own authority, so every client needed a new trust store, and browsers warned of the console.

`client_tls` names two files, which a log node shows on its Kafka and admin ports and reads again when they change. Nodes still know each other only by the cluster's authority. Trusting the company's there would let any of its certificates pose as a keeper.

## How the command trusts a node

A profile trusts the cluster's authority alone. These were weighed, and only the last was built:

| option | |
|---|---|
| Put the company's authority in every profile | Each profile and script breaks at the moment of the change, and `cluster init` would need a third file. An expired certificate would shut out the operators who must mend it. |
| Also trust the JDK's authorities | It misses private ones, and lets any public one pose as a node to an administrator's token. |
| Ask for the node's own by SNI | It breaks proxies that route by that name. |
| **Ask for it by ALPN** | Profiles don't change. Older nodes and proxies ignore the offer. It costs a key manager and a socket factory. |

The reader library uses the JDK's newer HTTP client, which sets ALPN itself, so its profile needs the company's authority.

## Wrong files

A renewal replaces two files, so a node can see a new certificate beside the old key. It checks the pair by signing, and checks the dates, the use and the name, since otherwise only the clients would find out. It keeps the last good pair and raises an alarm. At its start there is no last pair, so it exits. It does not check that the chain is whole, since it doesn't know the root.

The admin port is still the JDK's server. Netty would have made nothing here shorter.

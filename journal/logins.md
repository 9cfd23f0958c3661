# Logins that applications already have

**Problem.** A trial move of 21 topics needed new credentials for every application: only SCRAM worked, with passwords that the cluster drew, and a reset cut clients off at once.

**Design.** Every way in ends at an existing user, so grants, consumers and revocation stay as they were. A login keeps its proof, and each request checks that the proof still holds.

| question | chosen | not chosen, and why |
|---|---|---|
| Two passwords at once | They share a salt, and SCRAM's proof is tried against each. | A salt each: the server must name one before it knows which password comes. |
| A reset whose answer is lost, and is run again | Up to eight former passwords hold. | One: the repeat would push out the password that applications use. |
| Where certificates come in | The one Kafka port, which asks for one only once an authority is added | A second port: a second address to advertise and map. |
| Revoked certificates | The operator gives a list, and its entries stay. | Fetching lists or OCSP: logins would hang on another server, or fail open. |
| An issuer's keys | In the metadata. One node asks each minute, and any asks at an unknown key. | A cache on each node, as Kafka has: a node that restarts while the issuer is away admits nobody, and a thousand nodes all poll. |
| Checking tokens | Nimbus JOSE+JWT | Kafka's validator: it is configured from a broker's settings, for one set of keys. |
| `CN=admin`, or `sub: admin` | Refused unless that administrator is named | Taking it: whoever can get a name from the company's issuer could delete every topic. |

**A wrong guess.** A revoked login at first ended its connection, so that the client would log in again and be told why. Java's producer doesn't pass that on once it has metadata: in four tests it retried for 120 s and then reported a timeout.
So a revoked login is now denied, which the application sees at once. An expired one still ends the connection, since its client may hold a newer token.

**Limits.** A certificate for no user gets a closed connection, and only the node's log says why. PLAIN hashes the password on the connection's thread. Expiry goes by each node's wall clock.

**Tests.** `PasswordLoginTest`, `CertificateLoginTest` with OpenSSL's certificates and lists, and `TokenLoginTest` with `oidc-provider` as a real issuer.

# wilds-6: a certificate with Active Directory's usual subject couldn't log in

**Found by** the tester of cases from public reports (a model).

**How it showed.** `CN=billing,CN=Users,DC=corp,DC=example` lost its connection.

**Cause.** A subject needed exactly one `CN`, alone in its part.

**Fix.** Under a domain, the `CN` that is farthest from it counts. Always taking the last `CN` was rejected: an authority that checks only the first would let a client add any name. So a subject that is in doubt goes by its whole name, as in Kafka. So does one whose `CN` has an `=`, which could otherwise pass for a whole subject.

**Tests.** `CertificateLoginTest`: `anAccountInADirectoryGoesByItsOwnName` and `aSubjectWithNoPlainNameGoesByAllOfItWhichNoCommonNamePassesFor`.

**Cost.** A trusted authority's directory certificates, which used to be refused, now log in the user of their name.

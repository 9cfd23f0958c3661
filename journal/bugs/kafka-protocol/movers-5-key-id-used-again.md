# movers-5: a right token was refused when a key id was used again

**Found by** the tester of imports and logins (a model).

**How it showed.** The issuer changed its key twice under one id, and the second change gave final refusals. Also, kafkajs stopped for good when a node closed its connection to fetch a new key (wilds-4).

**Cause.** A node asked the issuer only once for each key id, and closed the connection meanwhile.

**Fix.** It asks once for each token that none of its keys signed, and holds its answer until then. A refusal is final only after a fetch that began once that token was seen.

**Test.** `TokenLoginTest.everyNewKeyOfOneIdWorksOnTheFirstConnection`.

**Cost.** Such a login waits for up to 8 s. A node still asks an issuer at most every 2 s.

**kafka-python.** It sends its token with no Kafka header, which took a path of its own that couldn't wait, so wilds-4 remained for it. Such a token is now a request like any other. `TokenLoginTest.aBareTokenWaitsForItsNewKey` shows it.

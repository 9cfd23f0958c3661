# wardens-4: tokens that were meant for Kafka or another application worked on the admin API

**Found by** the tester of security (a model), on a running cluster.

**How it showed.**

- A person's token that another client had got (`azp: wiki`) made its bearer an administrator, if it listed Shredlog among its audiences. Some issuers add every client in which the person has a role.
- `auth add oidc` was run again to narrow `--user`, without `--admin-api`. It succeeded, left the admin API's issuer as wide as before, and added the same audience for Kafka.

**Cause and fix.** `azp` was not read, and the two ports' issuers had separate names. With `--groups-claim`, an `azp` must now be the audience, as OpenID Connect asks of ID tokens. Build servers' tokens often have another, so it was not checked without [until 0.7.0](charters-8-tokens-were-trusted-too-widely.md). An audience that one port has is refused for the other.

A token whose header was `null` also got a 500 and a stack trace in the log. It is now nobody's.

**Test.** `OperatorTokensTest.aPersonsTokenThatAnotherClientGotIsRefused`, `noAudienceIsTrustedForBothKafkaAndTheAdminApi` and `aTokenWhoseHeaderIsNullIsNobodys`.

**Cost.** A program can't present a person's token that it got as another client.

# charters-8, owned-10, and the rest of wardens-3 and wardens-4: tokens were trusted too widely

**Found by** a tester (a model) who read the code against the standards, and one who listed what the manual admitted.

| how it showed | fix | test, in `OperatorTokensTest` |
|---|---|---|
| A wiki's access token, which named its client in `client_id`, added a user. Without groups, no client was checked at all. | `TokenClients` reads all four claims that name a client. A person's token that names none must have one audience, and be no access token. | `anotherClientsTokenIsRefusedWhereverItNamesThatClient`, `aPersonsTokenThatCouldBeAnyClientsIsRefused` |
| An unverified `email` logged a Kafka client in. | Both ports refuse it. | `anAddressThatIsNotVerifiedNamesNoKafkaUserEither` |
| Whoever could make a group at the issuer could be an administrator. | Groups follow the users' rule: an administrator is named in full. | `aGroupOfAdministratorsMustBeNamedInFull` |
| A withdrawn key worked for as long as its issuer was unreachable. | The first failed fetch is stored, and a day later the keys name nobody, until one succeeds. | `keysThatCouldNotBeFetchedForADayNameNobodyUntilTheyAre` |

**Cause.** Each check had been left out so that an upgrade would stop nobody.

**Rejected.** A list of allowed clients for each issuer would be a new option. A program's token is instead taken if its client is its own subject or user, which `--user-claim azp` can always arrange. Storing the time of each good fetch would write the metadata all day, and a count in memory would start again with each restart.

**Cost.** Each has an upgrade step. An issuer that the log nodes can't reach for a day stops its clients. Lists of revoked certificates are still not fetched: the operator gives them.

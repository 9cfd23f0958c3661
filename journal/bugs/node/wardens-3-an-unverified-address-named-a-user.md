# wardens-3: an unverified address passed for a user on the admin API

**Found by** the tester of security (a model), on a running cluster.

**How it showed.** An issuer was added with `--admin-api --user-claim email` and no groups. A token with a user's address and `email_verified: false` got that user's `erase` grant. Many issuers let anyone type such an address.

**Cause and fix.** Only tokens with groups were checked. Now all of the admin API's are. Kafka's logins followed [in 0.7.0](charters-8-tokens-were-trusted-too-widely.md).

**Test.** `OperatorTokensTest.anAddressThatIsNotVerifiedNamesNoUser`.

**Cost.** None.

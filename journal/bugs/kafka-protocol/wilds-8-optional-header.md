# wilds-8: a token was refused for an optional header, or a second audience

**Found by** the tester of cases from public reports (a model).

**How it showed.** A token with `x5t#S256` was refused if the published key lacked it. One for two audiences was judged only by the first (wilds-11). One with `"exp": null` closed the connection.

**Cause.** The library's selector demands every hint of the key. The search ended at the first row that had the key.

**Fix.** Keys are chosen by algorithm and id, every row is tried, and a null expiry is refused.

**Test.** `TokenLoginTest.aTokenMayHaveHintsThatItsKeyLacksAndSeveralAudiences` and `wrongAndExpiredTokensAreRefused`.

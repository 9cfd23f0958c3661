# wickets-2: a token for two trusted audiences was refused

**Found by** the tester of the refusal of other clients' tokens (a model), which had brought it.

**Cause.** The first audience that refused the token ended the search for its own.

**Fix.** A refusal stands only if no audience takes the token.

**Test.** `OperatorTokensTest.aTokenForTwoTrustedAudiencesIsItsOwnClients`.

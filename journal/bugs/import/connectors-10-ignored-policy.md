# connectors-10: `stream import --policy` ignored the policy of an import that existed

**Found by** the tester of connectors and imports (a model).

**How it showed.** A corrected policy file was accepted with no remark. The field stayed in the clear, and outlived an erasure.

**Cause.** `ImportAdmin.follow` checked only that the stream had some policy.

**Fix.** A policy is refused unless the stream is sealed, is not migrating, and has that very text.

**Test.** `ImportFaultsTest.runningAnImportAgainWithAnotherPolicyIsRefused`.

**Cost.** A file that differs only in a comment is refused too. Leaving the option out resumes.

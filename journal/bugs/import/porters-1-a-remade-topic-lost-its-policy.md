# porters-1: a remade topic lost its policy

**Found by** the tester of imports, logins and grants (a model).

**How it showed.** A topic that `--policies` had sealed was deleted on both sides and made again. Under a `--no-personal-data` rule it was copied in plaintext, and a person who was `erased` stayed readable.

**Cause.** The job dropped a topic's policy when it took the topic. That was harmless until the fix of ferries-2 had it follow a later topic of the same name.

**Fix.** The job keeps the policy. A run with the topic's name alone and no `--policies` still sets it aside.

**Test.** `JobPoliciesTest.aTakenTopicKeepsItsPolicy`.

**Cost.** The metadata holds each policy until the job ends. A remade topic gets the one that the job was given, even if its old stream was migrated to another since. 0.4.0 didn't have this bug.

# porters-2: a team's `!` and `--policies` didn't bind the earlier job

**Found by** the tester of imports, logins and grants (a model).

**How it showed.** After `--match '*'` with one login, a team gave `--match 'hr.*' --match '!hr.salaries' --policies DIR` with its own. All six of its later topics became plaintext streams.

**Cause.** The second login made a second job. Orders passed only from the other jobs to the command's own, and either job may take a later topic.

**Fix.** In the same change of the metadata, a command binds the source's other jobs by its `!`, `--policies` and `--keep-all`, and the jobs share their policies. Simply appending its order would have lifted their `!`s, and given them topics that their logins may not read.

**Test.** `OrdersTest.anotherLoginsRunBindsAJobAndGivesItNoTopic` and `JobPoliciesTest.aJobLearnsThePoliciesThatItLacks`.

**Cost.** Each job of a source holds a copy of the policies. On 0.4.0 the tester saw only the excluded topic leak: look for such streams in `stream list`.

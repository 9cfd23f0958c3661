# lead-3, lead-4: two stalls that were never repeated

**Found by** testers (models), once each, in [the checks before 0.3.0](../../checks-before-0.3.0.md).

| id | how it showed |
|---|---|
| lead-3 | On overloaded cores, no partition acknowledged anything for 4 s of a zone's freeze. |
| lead-4 | With two of five nodes down, a group shard with a running majority had no leader after two restarts. Thirty more restarts did not repeat it. |

Neither has been seen again, and neither lost anything. No cause is known, so there is no fix and no test. They are not listed as known issues, and nor is [access-11](access-11-unexplained-logins.md).

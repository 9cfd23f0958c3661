# sweep-4: a user's removal was left unenforced

**Found by** a model that ran the whole suite. No release had it.

**How it showed.** Seven cases of `GrantLeaseTest` failed. While most keepers lagged behind the controller, `user remove` failed with a warning about takeovers, and a node that was cut off went on serving the user.

**Cause.** A removal had begun to delete the user's quota in the same edit. Quotas are a lasting table, so the edit waited for the keepers to save it, even if there was no quota. When that wait failed, the step that enforces a removal never ran. We first suspected the new wait for silent nodes, which was not involved.

| option | verdict |
|---|---|
| Touch the table only if the user has a quota | It would pass the old tests, and leave the bug for users who have one. |
| Let an edit waive the wait | It adds a way around what a lasting table promises. |
| Delete the quota afterwards, in an edit of its own | Chosen. Repeating a removal that failed deletes it too. |

**Test.** Those seven, and a new one with a quota. **Cost.** One more commit, if the user has a quota.

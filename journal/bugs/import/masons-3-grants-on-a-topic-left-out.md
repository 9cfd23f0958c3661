# masons-3: `--acls` granted rights on a stream whose namesake was left out

**Found by** the tester of the operator's tools (a model).

**How it showed.** The cluster and the source each had their own `payments`. The first import left it out with `!`, and a second gave only `--match '*' --acls`. That said that `payments` was left out, yet the source's writer could then append to the cluster's stream.

**Cause.** Grants are worked out for every topic that the command's patterns match. Only readers' grants waited for an import of that name.

**Fix.** Every grant on a stream waits for its import. That also covers a topic that has no policy, or whose stream was deleted. Applying the job's orders in `SourceInspector` was weighed, but would repeat each of `JobStarter`'s reasons to pass a topic over.

**Test.** `ImportedAclsTest.aTopicThatWasLeftOutGivesNoRightToItsName`.

**Cost.** A command that is interrupted before its streams are made has granted writers nothing yet, and must be run again. The check is in the command, so an older release's lacks it.

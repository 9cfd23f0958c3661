# wickets-1: a rewrap succeeded under the old key

**Found by** the tester of the fixes to wrappers (a model). Reading a wrapper's command before each use had brought it.

**How it showed.** The key was changed in keepers' files that also had a slip. `keeper rewrap` succeeded, the old key was destroyed, and after a restart all four keepers were locked.

**Cause.** A file that couldn't be read left the command from the keeper's start in use.

**Fix.** A wrap fails while the file has a mistake or lacks the wrapper. An unwrap still uses the first command, since it can lose nothing.

**Test.** `CommandWrapperTest.aFileWithAMistakeStopsWrappingButNotUnwrapping`.

**A lead,** seen once: a Vault token without the default policy can't renew itself.

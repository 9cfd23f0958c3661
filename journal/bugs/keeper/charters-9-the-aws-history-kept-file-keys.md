# charters-9: the AWS command's history kept every file key

**Found by** a tester (a model) who read the code against the outside programs that it runs.

**How it showed.** With `cli_history = enabled`, `history.db` had each key in the clear. They opened the share file, and a copy from before an erasure, with no KMS.

**Cause.** That setting records the bodies of requests and answers, and `wrap-aws` left it on.

**Fix.** `wrap-aws` gives a folder as the history's file, which `aws` can't write. `/dev/null` was rejected, since `aws` changes the file's mode, and a temporary file would outlive a wrapper that is killed. If the usual history has an earlier release's calls, wrapping is refused and unwrapping is not, so the keeper starts, and `kms-failing` names the file.

**Test.** `WrapScriptsTest.theHistoryOfAwsGetsNoKeyAndOneThatHasAnyIsNamed`.

**Cost.** An `aws` that takes an unwritable history for an error fails until the setting is off. The tested one only warns.

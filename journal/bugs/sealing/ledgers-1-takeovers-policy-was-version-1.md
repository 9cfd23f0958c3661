# ledgers-1: a policy with no version, given to a takeover, was version 1

**Found by** a tester of restores and receipts (a model), reading two fixes side by side.

**How it showed.** A takeover asked for `--policy`, and the file had no `version`. The stream was migrated under it and Ada was erased, but an object at a `clear` path, with her street in it, was still served.

**Cause.** [lead-12](../backup/lead-12-namesakes-policy-gave-a-false-erased.md) added the flag, and [defaults-1](defaults-1-no-version.md) then made every new policy version 2, except in a restore, which gives the original's policies as they were stored. The flag's policy is new, but went that way too.

**Fix.** The restore reads it with `Policy.given`. So does the node when it records the choice, so a program that attaches the bare text is refused at the fence.

**Test.** `RemadeStreamsTest`. **Cost.** None.

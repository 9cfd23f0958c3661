# lodgers-5: `policy check --strict` fails on a second id that the policy has linked

**Found by** the tester of the privacy desk (a model).

**How it shows.** It warns `two-ids:$.user_id` and exits with 1, though docs/drafting.md says that a declared link answers that warning.

**Cause.** `SecondIds.compareContacts` doesn't ask `Role.isLinkedTo`, as `warnBeside` does.

**The bug is still open.** Proposed: skip a pair whose contact field is linked.

**Test.** `testing/bugs/policy-tools/lodgers-5.py` is expected to fail.

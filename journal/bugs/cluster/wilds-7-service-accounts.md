# wilds-7: a Kubernetes service account couldn't be a user

**Found by** the tester of cases from public reports (a model).

**How it showed.** `system:serviceaccount:shop:billing` was refused.

**Cause.** A name could have only letters, digits and `._@-`.

**Fix.** `UserNames` takes any printable ASCII, and other letters and digits, once the cluster has switched to 0.5.0. It refuses `*`, outer spaces and the audit trail's `the cluster`. Consumers on open clusters already had such names, so metrics and the console took them as text.

**What it would have broken.** The keepers' note of a revocation was named `USER/VERSION`. Revoking `ada` would have dropped the note of `ada/ben`, so slashes are now escaped there. The one printed command that has a consumer's name now quotes it.

**Tests.** `TokenLoginTest.anySubjectCanBeAUserAndNoOtherPassesForIt`, and `GrantLeaseTest.aRevocationDropsNoNoteOfAUserWhoseNameGoesOnFromThatOnes`. Two earlier forms of the second, with a cut-off node and with a recovery, passed without the escaping too.

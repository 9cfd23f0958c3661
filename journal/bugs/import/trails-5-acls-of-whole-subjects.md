# trails-5: `--acls` left out users who go by their whole subject

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** The ACLs of `User:CN=app,CN=Users` were listed as not carried, because "a user here goes by its CN alone". That certificate's user is its whole subject.

**Cause.** `AclGrants` had a rule of its own for subjects, from before logins took whole ones.

**Fix.** It asks `Certificates.userOf`, as a login does.

**Test.** `AclGrantsTest.aSubjectIsCarriedOnlyIfItsCertificateGoesByAllOfIt`.

**Cost.** None. A subject that goes by its `CN` is still left out and listed, since that user stands for other subjects too.

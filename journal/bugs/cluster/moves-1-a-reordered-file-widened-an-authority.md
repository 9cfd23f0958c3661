# moves-1: a reordered file let an authority name every user

**Found by** a tester of the new logins (a model).

**How it showed.** A root was added with `--user ada`. Its intermediate's list of revocations was refused, with the advice to add the intermediate to the file. With the usual order of a chain, intermediate first, the command succeeded, and a certificate for `ben` then logged in.

**Cause.** An authority is named by its file's first key. So that made a second one, with the default of every user, which trusted the root too. `auth remove` of the first would have ended no login either.

**Fix.** A file is refused if it shares a key with an authority of another name. The refusal says which certificate to put first, and the advice says to add the intermediate at the end.

**Not taken.** Treating any such file as a change of the old authority: it may overlap with two, and would silently stop trusting whatever it leaves out.

**Test.** `CertificateLoginTest.anAuthorityIsNotWidenedByAFileThatBeginsOtherwise`.

**Cost.** `auth add mtls` parses each authority's file. Logins cost the same.

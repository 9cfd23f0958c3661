# wilds-2: a dropped authority's connected clients kept their access

**Found by** the tester of cases from public reports (a model).

**How it showed.** A file was added again without its second authority. That one's client could not log in anew, but its open connection could append.

**Cause.** A login rested on the file's name, which comes from its first key.

**Fix.** It also rests on the keys of its path, one of which the file must still have.

**Test.** `CertificateLoginTest.anAuthorityThatIsDroppedFromAFileLosesItsOpenConnections`.

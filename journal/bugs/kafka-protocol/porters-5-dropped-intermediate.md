# porters-5: an intermediate that left its file stayed trusted on open connections

**Found by** the tester of the fixes to imports and logins (a model).

**How it showed.** New logins through it were refused, and an open connection was still served.

**Cause.** Open connections had a rule of their own: any key of the path had to be in the file, here the root's.

**Fix.** That rule is gone. A login keeps its client's chain, and is judged as a new one would be whenever an authority or a list changes. Demanding every key instead would have denied, for good, a client that sends the intermediate itself.

**Test.** `CertificateLoginTest.anIntermediateThatIsDroppedKeepsOnlyTheConnectionsThatCouldLogInAnew`.

**Cost.** After `auth add mtls`, each connection's next request checks its signatures again.

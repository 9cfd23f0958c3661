# porters-6: a token that was tried before its key was published stayed refused

**Found by** the tester of the fixes to imports and logins (a model).

**How it showed.** The same token was still refused 15 s after its key appeared.

**Cause.** `SigningKeys` remembered, for each token, that the issuer had been asked about it.

**Fix.** It remembers no tokens. A login is refused only after a fetch that began once that login had come.

**Test.** `TokenLoginTest.aTokenThatCameBeforeItsKeyWorksOnceThatIsPublished`.

**Cost.** Each refusal for an unknown key waits up to 2 s. A node still asks an issuer no more often than that.

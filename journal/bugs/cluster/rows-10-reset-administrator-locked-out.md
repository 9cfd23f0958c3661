# rows-10: nobody could run `cluster recover` if the survivor had missed a reset of the only administrator

**Found by** the tester of recoveries (a model), between a takeover and `keeper adopt`, when the keepers have no copy of the metadata.

**Cause.** The survivor rightly refused the old token, by the keepers' note, and did not know the new one. Notes are applied only after a recovery.

**Fix.** For that one operation, the token is checked against the note.

**Test.** `GrantLeaseTest.anAdministratorWhoseResetNoSurvivorHasIsKnownByTheNewTokenAlone`.

**Cost.** None.

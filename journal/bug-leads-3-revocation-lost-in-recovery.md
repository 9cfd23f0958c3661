# leads-3: `cluster recover` brought back a removed user

**Found by** a reviewer of the design (a model).

**How it showed.** With 19,000 consumers, a user was removed, two controllers were lost, and the keepers restarted. After the recovery the user read personal data with the old password.

**Cause and fix.** A node saved its image only after 1 ms a row, so no survivor had the removal on its disk. A change of users or streams is now saved within 0.2 s, long before a revocation returns.

**Still open.** The ledger's note of a revocation is only a version, which a recovered controller passes. So a revocation that no surviving node ever received is still undone.

**Test.** `RestoredControllerTest.aChangeOfUsersIsSavedAtOnceHoweverLargeTheImage`.

**Cost.** A large image is saved up to five times a second while users or streams are changing.

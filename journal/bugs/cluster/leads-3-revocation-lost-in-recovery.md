# leads-3: `cluster recover` brought back a removed user

**Found by** a reviewer of the design (a model).

**How it showed.** With 19,000 consumers, a user was removed, two controllers were lost, and the keepers restarted. After the recovery the user read personal data with the old password.

**Cause and fix.** A node saved its image only after 1 ms a row, so no survivor had the removal on its disk. A change of users or streams is now saved within 0.2 s, long before a revocation returns.

**Second cause.** The ledger's note of a revocation was only a version, which a recovered controller passes. So a revocation that no surviving node ever received was undone.

**Second fix.** Each revocation writes an id into the metadata, and its note has that id and the user's row. After a recovery a log node reads the notes, and makes again those whose id is lacking: it removes the user, or takes the noted secrets and keeps only the noted rights (`Revocations`). Until then only administrators are served, and none whose lacking note the node has seen. Comparing versions would not do, since a restore repeats them. The last administrator is spared, with an alarm.

**Tests.** `RestoredControllerTest.aChangeOfUsersIsSavedAtOnceHoweverLargeTheImage`, and the four tests of recoveries in `GrantLeaseTest`.

**Cost.** A large image is saved up to five times a second while users or streams are changing. After a recovery, other users wait for the keepers. Two small tables, and notes of some hundred bytes. A revocation that an earlier release noted has no id, and is as safe as the nodes' images.

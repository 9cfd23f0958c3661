# rows-6: with controllers on machines of their own, backups never heard of a later policy

**Found by** the tester of recoveries (a model).

**How it showed.** With no fault, a person was `erased` while a backup had their e-mail in the clear. A takeover had the old policies, served that e-mail, and stored new events in plaintext.

**Cause.** The review of backups ran on the controller's leader, but only log nodes started it. So did the finishing of revocations, and the oversight of imports, which keeps their alarms up and destroys a finished one's login. Every other such duty is started on every controller.

**Fix.** `LogDuty` runs these three on the first three live log nodes too, whenever some controller is no log node. The first review lists every backup that was overlooked. Receipts that were issued meanwhile can't be mended.

**Test.** `SinceTheBackupTest.backupsAndDrillsHearOfALaterPolicyWhereTheControllerIsNoLogNode`.

**Cost.** In that layout three nodes read the ledger's notes of backups every 5 s, and each log node asks the controller who is silent once a second for each duty.

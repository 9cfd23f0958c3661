# remnants-3: quarantined events expired in a backup once an amendment allowed anonymous ones

**Found by** the fixer of erasure (a model), from a tester's lead.

**How it showed.** In the simulator, an event that named nobody was quarantined, an amendment added `anonymous`, and a backup was taken. Days later the cluster could still show the event. After a takeover it was gone.

**Cause.** The backup sealed it afresh under the day's key as well as the quarantine key.

**Fix.** An event that stays quarantined is not anonymous, just as an assigned one isn't.

**Test.** `AnonymousExpiryTest.whatWasQuarantinedBeforeAnAmendmentAllowedThemExpiresInNoBackup`.

**Cost.** None. A backup by 0.4.0 stays as it is, and no later one shares those chunks.

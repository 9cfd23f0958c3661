# rescue-12: a running drill served erased people whose quarantined events had since been attributed

**Found by** the tester of backups and recovery (a model).

**How it showed.** Two quarantined events got owners on the real cluster, by an amendment and by `quarantine assign`. Both were erased, and the drill went on serving their names. Its `quarantine list` said that it had none.

**Cause.** A drill hears of neither, and the events are under the quarantine key there, which no erasure reaches.

**Fix.** The ledger notes the first assignment since each backup. A drill that lacks an assignment or an amendment opens nothing under that stream's key, and lends it to nobody. Every drill refuses the `quarantine` commands.

Stopping the drill was rejected: running the restore again would not bring an assignment. Withholding those events always was tried first. It hid living people whom the drill's own amendment attributes, which rescue-13's script showed.

**Test.** `SinceTheBackupTest.aDrillServesNoQuarantinedEventWhoseOwnerHasSinceBeenErased` and `aDrillOpensWhatAnAmendmentAttributesOnlyOnceItHasThat`.

**Cost.** Such a drill's readers get quarantined events as if they lacked the grant, and so do those of a backup from before 0.3.0. A drill hears within about 2 s, as it does of a new policy.

# rescue-12: a running drill served erased people whose quarantined events had since been attributed

**Found by** the tester of backups and recovery (a model).

**How it showed.** Two quarantined events got owners on the real cluster, by an amendment and by `quarantine assign`. Both were erased, and the drill went on serving their names. Its `quarantine list` said that it had none.

**Cause.** A drill hears of neither, and the events are under the quarantine key there, which no erasure reaches.

**Fix.** A drill opens nothing under that key, lends it to nobody, and refuses the `quarantine` commands. Stopping the drill at such news was rejected: running the restore again would not bring an assignment.

**Test.** `SinceTheBackupTest.aDrillServesNoQuarantinedEventWhoseOwnerHasSinceBeenErased`.

**Cost.** A drill's readers get quarantined events as if they lacked the grant, until a takeover.

# registry-10: after a takeover, a migrated stream stored new events in the clear

**Found by** the reviewer of the key registry and backups (a model).

**How it showed.** A plaintext stream was backed up, and then migrated to the end. After a takeover from that backup, new events were on the disks in the clear.

**Cause.** A restore took only the `readers` step for a later policy, and the takeover opened the stream as it stood.

**Fix.** A takeover's last step takes `writers` for every stream that is masked by a later policy, and waits for it before any append. It refuses if a policy has come since the drill was masked. The command says which streams are left to finish. A later classification is carried over too (see tools-12).

**Test.** `TakeoverTest.newEventsAreSealedByThePolicyThatCameAfterTheBackup`.

**Cost.** A stream that the old cluster had taken only through `readers` is sealed too, so events that its policy can't attribute are refused sooner. A backup from that step already restored so.

Noting the step in the ledger was considered. The note could be lost with the cluster, and earlier releases wrote none.

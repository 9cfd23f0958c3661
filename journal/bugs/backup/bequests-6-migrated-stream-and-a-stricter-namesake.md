# bequests-6: a takeover ignores a stricter namesake of a stream that was migrated after the backup

**Found by** a tester (a model) as a lead from reading, and shown by a fixer (a model) in the simulator.

**How it shows.** A stream is backed up, migrated, deleted, and made again with a stricter policy. A takeover asks for no policy, and attaches the migration's.

**Cause.** The check of [bequests-3](bequests-3-takeover-used-a-looser-policy.md) leaves such a stream out.

**Why it is open.** A refusal needs a way on, and here `--policy` may only repeat the migration's text. The ledger numbers generations, and keeps anonymous history's days, by that text. So a fix must attach both policies in turn, which was not built.

**Test.** `RemadeStreamsTest.oneThatWasMigratedAfterTheBackupNeedsAPolicyTooIfItsNamesakeSealedMore` is expected to fail.

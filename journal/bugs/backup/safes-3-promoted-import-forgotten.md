# safes-3: a takeover forgot a promoted import

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** After a takeover between promotion and `import-finish`, a group resumed at 3 though it had committed 10 at the source. A write there raised no alarm, `import-finish` was refused, and the command said that the stream took no appends.

**Cause.** A backup saves no row for a promoted import, and the command took any feed for an unpromoted one.

**Fix.** The takeover's last edit takes the row, its login and its job from the keepers' copy of the metadata, so earlier backups gain too. One that was promoted after the backup stays unpromoted, since its log is short. The fence tells the command which streams are mirrors.
The report proposed to restore the row as stopped, but `stream import` refuses a promoted row.

**Test.** `SavedImportsTest.aPromotedOneComesBackFromTheOldMetadataWithItsLogin`.

**Cost.** The marks of groups that had committed here are left behind, since those commits may be lost. So a group that was deleted here gets its position at the source again.

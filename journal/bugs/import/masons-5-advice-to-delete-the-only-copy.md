# masons-5: after a recovery, `import-status` said to delete the only copy of events

**Found by** the tester of the operator's tools (a model).

**How it showed.** A stream was promoted with 200 events, and the log nodes went back to images that had 100. `import-status` printed the command that deletes the topic.

**Cause.** `Leftovers` compared the source with the ends that promotion had recorded, and never with the logs. The keepers bring the record forward.

**Fix.** `Shortfall` asks the partitions' leaders, for `import-status`, promotion and `import-finish`. The topic is left out of the command, with the reason, if a log ends too soon, resumed too soon after a gap, or has no leader. The log's end alone would not do, since the next append skips far past the promotion.

**Test.** `RecoveredImportTest` and `ShortfallTest`.

**Cost.** One more question for each promoted stream whose topic is still there. The event after a gap only bounds where the log had ended, since earlier ones may be aborted or compacted away. So a partition that was recovered and then appended to is said to have perhaps lost events, even if it is whole. The lost events are not copied back: a promoted stream follows nothing, and its counts to copy stay 0.

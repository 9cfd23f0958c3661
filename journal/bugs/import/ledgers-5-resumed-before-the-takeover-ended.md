# ledgers-5: an import went past its lost promotion during an unfinished takeover

**Found by** a model that tested imports, takeovers and estates on real processes.

**How it showed.** A takeover's command was killed during its fence. `import-stopped` said to run `stream import` again, which copied the source's offsets 10 to 19. The lost cluster had acknowledged other events there. `stream promote` was taken too, and would have lost the limits for good.

**Cause.** An import's row is restored as a takeover begins, but learns of the lost promotion only in its last edit. Nothing kept the operator from the row meanwhile.

**Fix.** Every command that starts, resumes, promotes or accepts positions for an import is refused on a drill, and an import's own alarms wait until their advice can be taken. A cluster with streams never becomes a drill, so one look at the latest metadata is enough.

**Test.** `ImportTakeoverTest.assertImportsAwaitTheTakeover`.

**Cost.** One read of the metadata for each such command.

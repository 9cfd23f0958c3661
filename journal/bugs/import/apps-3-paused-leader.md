# apps-3: a leader that had been paused stopped the import as trimmed

**Found by** the tester of applications and imports (a model).

**How it showed.** Its successor had copied the events, and the source had then deleted them. The import was stopped for good, with nothing missing.

**Cause.** The woken copier asked for its old position, and took the error for a loss.

**Fix.** Before it stops, it confirms that it leads and that the log has not passed that offset.

**Test.** None in the project: it is a narrow race between real processes. The tester's script was run again.

**Cost.** None.

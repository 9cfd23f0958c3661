# operator-2: a takeover on a drill lacked the stream that the drill had skipped

**Found by** the tester of the operator's tools (a model).

**How it showed.** A drill was made with `--skip-stream`. A takeover on it, with no such option, said that the backup was restored, and the stream was gone.

**Cause.** A drill was known only by its backup's id, and once open it loaded nothing more.

**Fix.** The drill's row names the streams that are wholly loaded. Every run closes the drill, and loads the others. A stream that an interrupted run had begun can't be skipped, since it would be served in part. A restore also names the streams that the backup itself left out.

**Test.** `DrillTest.aTakeoverLoadsTheStreamThatTheDrillSkipped` and `aRestoreThatIsCutShortServesNothingAndCannotSkipWhatItBegan`.

**Cost.** A drill serves nothing while a restore is run on it again, and until one ends.

# ferries-10: resuming a stream by name took it out of its job

**Found by** the tester of moves from Kafka (a model).

**How it showed.** The job ended, a later topic got no stream, and promotion succeeded.

**Cause.** A job knew its imports by their address and sealed login.

**Fix.** It knows them by stream id. It keeps its own address, and if that fails, promotion is refused and `topic-not-imported` is raised. `--max-rate` follows the job too, whatever link an import has.

**Test.** `RepeatedImportTest.aStreamThatIsResumedByNameStaysInItsJob`.

# wire-1: hanging up on FindCoordinator stopped kafkajs for good

**Found by** the tester of the fixes for clients (a model).

**How it showed.** After 8 s without a majority, six kafkajs consumers had crashed, and did not restart.

**Cause.** The fix of promises-3. kafkajs retries a FindCoordinator only after error 15.

**Fix.** That request is hung up on only for clients that give a name, which kafkajs does not.

**Test.** `ListenerEdgesTest.aNodeThatIsCutOffAndKnowsOfNoLeaderHangsUp`.

**Cost.** Nothing that was measured.

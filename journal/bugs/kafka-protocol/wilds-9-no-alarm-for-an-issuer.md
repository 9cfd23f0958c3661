# wilds-9: an issuer that was out of reach raised no alarm

**Found by** the tester of cases from public reports (a model).

**How it showed.** No `work-failing` came in four minutes.

**Cause.** Fetches were a minute apart, and a streak of failures ends after 45 s.

**Fix.** A failed fetch is repeated every 10 s.

**Test.** Only its script. The alarm takes two minutes of real time, and the fetch uses the real network.

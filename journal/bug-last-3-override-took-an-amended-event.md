# last-3: `--override-holds` destroyed a held person's event that an amendment had attributed to her

**Found by** the tester of the last fixes (a model), on real processes.

**How it showed.** `person export` found the event, but `quarantine list` said that it named nobody. `quarantine destroy --override-holds` destroyed it, and `stream delete --override-holds` deleted it.

**Cause.** The search for held people's events opens nothing. Such an event is stored under the quarantine key alone.

**Still open.** No code was tried, since it was found too late for a fix to be tested. The search could open the events that were quarantined before an amendment, as `assign` does.

**Test.** `testing/bugs/last/last-3.py` is expected to fail.

# couriers-2: a job that forwarded `shredlog-row` was refused

**Found by** the tester of clients and connectors (a model), on real processes.

**How it showed.** A job with 0.4.0's library sent a table's records on, with their headers, to a stream whose events have two people. Each was refused for an undeclared header.

**Cause.** The fix of seals-1 added the header, but not to the list of those that may be copied.

**Fix.** It is on that list. It is also served only from the switch to 0.5.0, since a node of 0.4.0 would refuse it likewise.

**Test.** `SealingTest.aForwardedRowMarkNeedsNoDeclaring`.

**Cost.** Until that switch, the library reads tables as it did under 0.4.0.

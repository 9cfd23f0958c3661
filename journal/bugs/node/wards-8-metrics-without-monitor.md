# wards-8: `/metrics/cluster` showed a stream without `monitor`

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** A user with only `write` got the stream's size, late writes and other consumers' lag.

**Cause.** The scrape listed every stream whose name its user may see.

**Fix.** A stream's own metrics need `monitor` or `admin`. The lag of groups stays for those who may see the group and the stream, since Kafka's API gives them the same offsets.

**Test.** `AccessTest.theMetricsNameOnlyTheStreamsThatTheirUserMaySee`.

**Cost.** A scraper that had only `read` or `describe` needs `monitor`. `shredlog_streams_hidden` says so.

# wire-4: librdkafka under another name still failed on filters

**Found by** the tester of the fixes for clients (a model).

**How it showed.** With `client.software.name=karafka`, kafka-5 showed as before.

**Cause.** Markers were chosen by the library's name, which programs can change.

**Fix.** Only Java gets empty batches. Everyone else from Fetch version 11 on gets markers. Karafka's and ClickHouse's names also count as librdkafka's, for clients-1.

**Test.** `FetchApiTest.onlyJavaIsSentEmptyBatches`.

**Cost.** Nothing that was measured.

librdkafka under any other name still lacks the fix of clients-1.

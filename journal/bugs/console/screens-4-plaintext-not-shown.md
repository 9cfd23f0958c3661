# screens-4: the console did not say which streams hold plaintext

**Found by** a tester in a browser (a model), with 42 streams.

**How it showed.** The console listed bare names, said "No migration has begun" of sealed streams too, and was green while no erasure could finish.

**Cause.** No route summed the streams up, and what an erasure waits for was worked out only for one that had been requested.

**Options.** The page could count `stream/list`, but that calls a stream sealed while disks still hold its plaintext, and knows no sizes or pace.

**Fix.** `migrate/estate` and `copy/obstacles` answer both questions, for the console's first screen and for `migrate status`. The banner warns while any plaintext stream has no policy.

**Test.** `ConsoleAnswersTest.aStreamOfPlaintextIsToldFromASealedOne`.

**Cost.** An open console asks each plaintext stream's leaders every 2 s.

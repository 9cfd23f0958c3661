# access-5: two stalled uploads stopped a node's admin API

**Found by** the reviewer of access control (a model).

**How it showed.** A user began two chunked requests and went silent. An erasure then waited 59 s.

**Cause and fix.** Each reserved half of the room for bodies before a byte was read, and every request waited for room. Now the first 64 KiB need none, one user gets half at most, and a wait ends with 503 after 20 s.

**Test.** `AccessTest.oneUsersStalledUploadsHoldUpNobodyElse`.

**Cost.** One user's large requests to a node are read 32 MiB at a time.

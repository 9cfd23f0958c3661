# access-2: revoking `quarantine` didn't reach a running reader library

**Found by** the reviewer of access control (a model).

**How it showed.** A library that had opened one quarantined event opened another 30 s after the grant was revoked.

**Cause.** The grant was checked only when the key was lent. One key covers a stream's quarantined events, and the library kept it for as long as its lease.

**Fix.** Each renewal lists the quarantine keys that the reader may not use. The library drops them, and fails a call that is using one. A withheld key now closes only its own records, not every quarantined record in the call.

**Test.** `SealedReaderTest.aQuarantineKeyThatARenewalWithholdsIsDropped`.

**Cost.** An optional field in the renewal. An earlier library ignores it, and must be upgraded or restarted.

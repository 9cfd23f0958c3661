# wards-5: the audit trail left out transactional ids, purposes and dates

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** A grant of every transactional id was recorded as a grant of nothing, and `erase --purpose` as a whole erasure.

**Cause.** The trail records members from a list, which new routes had not extended.

**Fix.** They are listed, with backups' ids and others. Authorities, lists of revocations, schemas and policies by pattern are recorded by hash. A privacy officer now sees `purpose set`.

**Test.** `AccessTest.theAuditTrailHasEveryTextOfAChangeButSecretsAndPeople`, which fails for any new member that is on no list.

**Cost.** Longer records.

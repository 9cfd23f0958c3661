# access-3: the `admin` grant alone read sealed values, with no audit record

**Found by** the reviewer of access control (a model).

**How it showed.** `policy suggest orders --type '$.name'` printed people's names as entity types, a quarantined one among them.

**Cause.** A survey opens events whoever asks, and shows what it finds at a path that the caller chooses.

**Fix.** A survey that takes types from anywhere but the stream's own type paths is recorded in the audit trail. On a stream with a policy it also needs `open`, and `quarantine` if a key is listed.
Surveying without the quarantined events was rejected, as `policy check` would then pass a policy that fails on them. A plaintext stream needs no `read`, since drafting its policy is an administrator's job.

**Test.** `AccessTest.aSurveyShowsSealedValuesAsTypesOnlyToThoseWhoMayOpenThem`.

**Cost.** One audit record for each page of such a survey.

# drovers-2: three policies under which an erasure stops a Connect sink

**What users can meet.** An erased person's event stops a Connect sink if its policy owns the whole of Connect's JSON, or leaves its schema undeclared. `policy check` warns of it. List `$.schema.**` as `clear`.

**Found by** the tester of clients and connectors (a model).

**How it showed.** The sink had its default settings, and its task failed at an erased person's event. `policy suggest` drafted none of these policies.

| the policy | served | now |
|---|---|---|
| Owns each entry of a map whose keys aren't strings | `[null]`, where Connect needs pairs | Fixed |
| Owns the whole value | `null` | Open |
| Leaves `$.schema` undeclared | A null `shredlog_0` in its place | Open |

**Cause.** `ConnectBlanks` mended the parts of a pair, but not a missing pair. In the other two, the erasure has destroyed the schema by which it mends.

**Fix.** A missing pair gets an empty key and value.

**Why the rest is open.** Nothing then shows that the record was Connect's, and every other reader is promised those nulls. A null value in their place would be a tombstone. [A key that is erased whole](estate-3-erasure-killed-a-connect-sink.md#a-key-that-is-erased-whole-has-no-fix) has no fix for like reasons.

`policy check` now warns of both open policies, as it does for keys, before anything is sealed. Refusing them would need to know that a sink will read the stream.

**Tests.** `ConnectKeysTest.andOfAValueThatWouldLoseItsSchema` failed without that warning. Two rows of `ConnectBlanksTest` failed without the fix. `testing/bugs/sealing/drovers-2.py` is expected to fail.

**Cost.** None.

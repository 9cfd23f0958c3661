# comers-3: a returning customer's values were lost while a policy was changing

**Found by** the tester of returning customers (a model).

**How it showed.** A new policy found a readmitted person where the old one found nobody. Her event between `readers` and `writers` was acknowledged, and then read without her values.

**Cause.** Only sealing notes her life in an event, and the search for such losses had ended. The gap was wider than was reported: it began with the search, which can take hours, and so amendments had it too.

| option | verdict |
|---|---|
| Note her life by both policies | It refuses nothing, but a plaintext event has no headers of ours, so a first migration would need another cure. |
| Go by the event's time | An old event that is dated ahead would come back. |
| Take `writers` with `readers` | It leaves the gap during the search, and takes a final step unasked. |
| **Keep such events out** | Chosen |

**Fix.** Once the search has passed, each leader expects the policy for 30 s, and puts off such events. The search then goes on to the log's end, and the order must follow within 15 s. After the 30 s, and until `writers`, such an event is refused with the cause (`UnstampedLives`).

**Tests.** `ReadmissionTest`. Without the expectation, an event that came 8 ms or more after the request was lost.

**Cost.** Nothing until someone is readmitted. Then each batch is read twice while a policy changes, and an event that only names her is refused too.

**Still open,** by reading. Such an event can pass between the search's end and the order's arrival, which are usually milliseconds apart, in two cases. One is that a new leader takes it, since the expectation is in the old one's memory. The other is that the cluster's first readmission came during that very request, which then expects nothing.
Keeping the expectation in the metadata would close the first, for one more table. The second needs every readmission to change the holds' stamp, which would void operators' overrides.

# aims-3: erasing one purpose took a living person's undeclared field

**Found by** the tester of purposes and anonymous events (a model), by masking an event twice, as a scrub and a later read do.

**How it showed.** An event named 17 at a clear `$.id`, and again at a sealed `$.uid` for `ads`. Its undeclared field was hers. After `ads` was erased, the second masking dropped that field and made a finding.

**Cause.** The erased `$.uid` reads as someone who is gone, so the event now seemed to be about two people.

**Fix.** It counts as being about several from the start. A producer is refused, and `policy check` has a finding for history, so the field gets declared.
As with any such finding, an erasure before the amendment still takes the field. Taking the erased id for the remaining person's would keep a field that may be an erased stranger's. Demanding clear ids for all purposes would expose ids for a rare case.

**Test.** `PurposesTest.anUndeclaredFieldIsNobodysIfErasingAPurposeWouldTakeAnId`.

**Cost.** One look at the roles for an event that has an undeclared field and several keys of one person.

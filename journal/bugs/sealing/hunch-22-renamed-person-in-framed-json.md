# hunch-22: a person who was renamed in framed JSON went to the other as drift

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** A new version of a JSON schema renamed `seller` to `vendor`. The vendor's values were sealed as the buyer's, so they went with the wrong erasure and outlived the right one.

**Cause.** The fix of [apps-5](apps-5-renamed-person.md) asks the value's schema whether it has a place for each person. Of a JSON schema, only the title was kept.

**Fix.** The paths that a JSON schema lists are kept too (`JsonPlaces`), through its own references and combinations. Where it lists no members, describes further ones or refers to another schema, it has a place for anything, and drift is as in plain JSON.

**Test.** `FramedEventsTest.inFramedJsonAPersonWithNoPlaceInTheSchemaIsNotAnothersDrift`.

**Cost.** An event with an undeclared field is refused if its JSON schema lists members, and neither it nor the event has the id of one of its entity's people.

# hunch-133: an event was refused for an id that its JSON schema didn't list

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** A schema allowed further members and did not list `user`. An event with that id and one undeclared field was refused, where 0.2.0 sealed the field as the user's.

**Cause.** The fix of [hunch-22](hunch-22-renamed-person-in-framed-json.md) took a person with no place in the schema for a renamed one, even when the event named them.

**Fix.** A person whom the event names is not missing.

**Not taken.** Reading `additionalProperties: true` as a place for everyone. It is JSON Schema's default, so it says nothing of a rename, and would bring hunch-22 back.

**Test.** `FramedEventsTest.anIdThatItsJsonSchemaDoesNotListStillNamesSomeone`.

**Cost.** None.

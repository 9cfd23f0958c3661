# aims-1: events that named someone in an unexpected form were taken as anonymous

**Found by** the tester of purposes and anonymous events (a model), by reading where an unread id is noted.

**How it showed.** Under `id: $.user.id` and `anonymous`, `{"user":7,"ip":"a"}` was sealed under its day's key. That holds up no erasure, so 7 would be `erased` with her id and address still readable.
So were a list of events, JSON that was encoded twice, and an Avro UUID of the wrong length.

**Cause.** Only a container at the id's own place, or an unreadable key or header, counted as a sign of an id.

**Fix.** So does a value on the way to an id that its path can't enter, and a binary id that can't be read. A null, a boolean, a placeholder and an empty value still name nobody.
Refusing every undeclared field would catch a renamed JSON id too, but the manual promises to take those. That was not built.

**Tests.** `AnonymousEventsTest.notOneWithSomethingElseOnTheWayToAnId` and `AnonymousRecordsTest`.

**Cost.** In an anonymous entity, an event such as `{"user":null}` under `$.user.id` is walked in full, since its skeleton is that of `{"user":7}`. Other entities test one null more for each value that is walked. Neither was timed.

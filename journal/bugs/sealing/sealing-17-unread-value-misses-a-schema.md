# sealing-17: a value that is taken unread raised `unknown-schema`

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under `owns: [value]`, a value that started with a zero raised an alarm that showed four of its bytes as a schema's id.

**Cause.** Every look-up of a schema noted a miss, and framing is looked up before the entity is known.

**Fix.** That look-up is silent. A plan asks again, aloud, for the schemas that it needed.

**Tests.** `FramedEventsTest.aSchemaIsMissedOnlyIfItsEventIsToBeRead`.

**Cost.** None.

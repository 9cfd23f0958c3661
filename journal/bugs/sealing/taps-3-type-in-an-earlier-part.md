# taps-3: a type in the first part of a message that was given twice was missed

**Found by** the tester of readers and clients (a model).

**How it showed.** A relay appended `meta{trace}` to an event with `meta{kind: CUSTOMER}`. It was stored as the enum's first symbol, `PRODUCT`, with its name in the clear.

**Cause.** The type was looked for in the last part alone, though decoders merge the parts.

**Fix.** It is the last that is present in any part of the message, or any run of the map, and is never an overridden choice of a oneof.

**Test.** `JoinedMessagesTest.theTypeIsInWhicheverPartHasIt`.

**Cost.** None.

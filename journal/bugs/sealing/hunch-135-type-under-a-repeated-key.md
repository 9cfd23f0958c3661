# hunch-135: the type was read from an entry that a later one replaces

**Found by** the tester of readers and clients (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** An Avro map gave the type's key twice. The event was sealed by the first one's rules, and decoders take the last.

**Cause.** The search of Avro stopped at the first match, which is right only for a record. That of Protobuf passed over a last entry with no value.

**Fix.** A map's last entry of that key decides.

**Tests.** `JoinedMessagesTest.ofAKeyThatAnAvroMapRepeatsTheLastHasTheType`, and a row of `theTypeIsInWhicheverPartHasIt`.

**Cost.** None.

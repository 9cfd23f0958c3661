# feeds-1: an undeclared Avro or Protobuf field was stored in the clear if it looked empty

**Found by** the tester of clients and connectors (a model).

**How it showed.** Among two people, an undeclared `FEMALE`, `false`, or a oneof's empty message was acknowledged, and outlived both erasures.

**Cause.** The fix of apps-4 let every undeclared value through that was empty, as an erased one is. In Avro and Protobuf a real value can look the same. No release had this.

**Fix.** Such a value passes only if the event names nobody, its bytes are exactly the placeholder, and a copied `shredlog-erased` or `shredlog-lost` header lists its path.

**Test.** `FramedEventsTest.anUndeclaredValueThatOnlyLooksErasedIsRefused`.

**Cost.** A job that copies a stream must keep that header.

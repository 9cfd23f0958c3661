# apps-1: a nested Protobuf message after a map was read as its neighbour

**Found by** the tester of applications (a model).

**How it showed.** Python's serializer counted a map's entry in the message's index, and we didn't. A `Signup` was read as a clear `Restock`, and served after `erased`.

**Cause.** A `.proto` text doesn't say whether a serializer counts the types that maps and groups imply.

**Fix.** An index is taken if only one message can be meant by either count. Otherwise the event is damaged. `schema add` refuses a new text in which such a message is no field's type, and asks for the descriptor.

**Not taken.** Choosing the message that decodes is not stable, since a masked event may decode as both. Refusing every such text would stop the many schemas whose nested messages are only fields.

**Tests.** `FramedEventsTest.anIndexThatSerializersCountDifferentlyNamesNoMessage`.

**Cost.** Events of such a message that were read rightly are now refused too, until their schema is given as a descriptor under a new id.

**What was already sealed** as the wrong message is found by the [search after the upgrade](../migration/amend-4-sealed-wrongly-by-0.2.0.md). A policy can [say how its producers count](legacy-4-masked-though-rightly-sealed.md), and a migration then reads them rightly.

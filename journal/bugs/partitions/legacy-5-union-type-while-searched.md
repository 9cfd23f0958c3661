# legacy-5: a `sealed` consumer got erased events of another type after the upgrade

**Found by** the tester of the fixes for earlier releases' data (a model).

**How it showed.** While a stream of an Avro union was not known to be sound, an erased `order` that 0.2.0 had sealed went to the consumer of `ping`.

**Cause.** Since [rescue-3](../backup/rescue-3-earlier-backups-unsearched.md) such reads are typed by the policy. The [branch](../sealing/sealing-13-root-union.md) was put back only for `open` consumers.

**Fix.** `Resealing` puts it back too, before it types the event.

**Test.** `UnknownSchemaTest.anErasedValueOfAUnionThatAnEarlierReleaseSealedKeepsItsTypeWhileItsStreamIsSearched`.

**Cost.** None.

# sealing-15: Avro schemas with references that a registry accepts could not be added

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** A schema that used a type defined inside a reference, or referred to a union, or reached two versions of one reference, was refused.

**Cause.** Only each reference's top-level type was passed on, and references were sorted, so nothing said which version a registry would take.

**Fix.** Every named type in a reference is passed on, if the top-level ones aren't enough. `schema add` and a sync keep the references' order. Where a name has two versions, the first that is met depth first is stored as the schema's own reference.
The nearest reference already counted, so the stored form is the same, and Protobuf gets the registry's version too. A schema that is already held keeps its meaning.

**First try.** Passing every nested type on at once caused [feeds-6](feeds-6-held-schema-did-not-compile.md).

**Tests.** `SchemaCompilerTest.avroTakesTypesThatAreDefinedInsideAReference` and `SchemaAdminTest.ofTwoVersionsOfAReferenceTheFirstThatIsMetCounts`.

**Cost.** Confluent's Python serializer takes the last version where its registry and Java's take the first, by reading their source. Its events of such a schema are read by the wrong version, and are most likely refused as damaged.

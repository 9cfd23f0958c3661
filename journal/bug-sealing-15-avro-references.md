# sealing-15: Avro schemas with references that a registry accepts could not be added

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** A schema that used a type defined inside a reference, or referred to a union, or reached two versions of one reference, was refused.

**Cause.** Only each reference's top-level type was passed on.

**Fix.** Every named type in a reference is.

**Tests.** `SchemaCompilerTest.avroTakesTypesThatAreDefinedInsideAReference`.

**Cost.** None.

**Still open.** Two versions of one name are still refused. A registry takes the first that it meets, and we store references sorted, so choosing one could misread every event.

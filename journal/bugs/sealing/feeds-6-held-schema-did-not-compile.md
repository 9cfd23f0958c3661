# feeds-6: after the upgrade, an Avro schema that 0.2.0 held no longer compiled

**Found by** the tester of clients and connectors (a model).

**How it showed.** Two references each defined `shop.Address` inline, one with `avro.java.string`. After the upgrade, appends timed out, and reads, exports and erasures stopped.

**Cause.** The first fix of sealing-15 told the parser of every nested type of earlier references, so the second definition was a redefinition. No release had this.

**Fix.** A schema is first read exactly as 0.2.0 read it. Only if that fails are nested types passed on, and then not those that the text defines itself.

**Test.** `SchemaCompilerTest.avroTakesReferencesThatEachDefineOneTypeInTheirOwnWay`.

**Cost.** A schema that needs nested types is parsed twice.

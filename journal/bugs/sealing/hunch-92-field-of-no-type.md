# hunch-92: a Protobuf descriptor with a field of no type gave "Internal error"

**Found by** the tester of sealing (a model).

**How it showed.** `schema add` gave that answer to such a descriptor in Base64.

**Cause.** The Protobuf library throws a `NullPointerException` there, and not its usual one.

**Fix.** `ProtoFiles` refuses the field first, by name.

**Test.** `SchemaCompilerTest.aDescriptorWithAFieldOfNoTypeIsRefused`.

**Cost.** None.

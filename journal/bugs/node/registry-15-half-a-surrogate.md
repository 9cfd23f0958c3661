# registry-15: a person whose id has half a surrogate pair could not be erased

**Found by** the reviewer of the key registry (a model).

**How it showed.** The sealer gave `ada\ud83d` a key, and the API refused every request that named her.

**Cause.** The reader of requests refused such text everywhere.

**Fix.** Members marked `PeoplesIds` may have it. Notices keep it, though CBOR can't, and commands take `--escaped`.

**Test.** `DocumentsTest`; `ErasureTopicTest.anIdWithHalfASurrogatePairIsAnnouncedAsItIs`.

**Cost.** `quarantine assign` still refuses such an id.

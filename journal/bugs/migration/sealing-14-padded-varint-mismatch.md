# sealing-14: a padded length made a mismatch that nothing cleared

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** A key's length was `82 00`. The migration reported a mismatch after every redo, and erasures waited.

**Cause.** The sealer wrote the shortest form, and the audit compared with the stored bytes.

**Fix.** That of [kafka-8](../partitions/kafka-8-padded-varint.md).

**Tests.** `WindowsTest.paddedLengthsAreReadAsTheShortest`.

**Cost.** None beyond that.

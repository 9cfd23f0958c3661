# legatees-4: a schema that was tried on a drill replaced the real one

**Found by** the fixer of takeovers (a model), on real processes, from a lead.

**How it showed.** A drill and its owner each added another schema as 5. After the takeover, 5 was the drill's.

**Cause.** A drill took schemas, and a takeover read only the backups'.

**Fix.** A drill refuses schemas and follows no registry. It gets the owner's from the keepers' copy of the metadata, at each restore and before the fence. A cluster that already has another under the same id is refused before the fence.

**Test.** `SchemasInBackupsTest`.

**Cost.** A restore reads the keepers' copy of the metadata. A schema that a cluster got before its restore, or on 0.4.0's drill, stays if the owner has none of that id, or had itself taken over.

**Not taken.** Dropping the drill's schemas at the fence: every cache takes a schema never to change.

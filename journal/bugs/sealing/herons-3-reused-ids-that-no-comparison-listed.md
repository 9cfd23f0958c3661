# herons-3, -6: reused schema ids that no comparison listed

**Found by** the tester of [caveats-1's fix](caveats-1-three-faults-of-schemas.md) (a model). Each time, someone was `erased` while her name could be read.

| id | cause | fix | test |
|---|---|---|---|
| herons-3 | Following another registry replaced the first with no last comparison. | Leaving a registry compares it, whatever follows. | `FollowedRegistryTest` |
| herons-6 | A schema that couldn't be compiled was no conflict, though the cluster had another text under its id. | It is one. | `SchemaSyncTest.anUnusableSchemaIsAConflictIfTheClusterHasAnotherText` |

**Cost.** A schema that was added by hand because it can't be fetched, and is spelled otherwise than in the registry, is listed as reused until it is written off.

**A lead, from reading.** A takeover may inherit `followed-registry` as a copy that following again never clears.

# apps-2: a legal hold stopped an import with a false mismatch

**Found by** the tester of applications and imports (a model).

**How it showed.** Events that had expired here before they were compared were "missing".

**Cause.** The comparison noticed retention by the partition's start, which a held event keeps from moving.

**Fix.** It goes by the expired offset. Since [apps-8](apps-8-retention-ahead-of-source.md), retention also deletes nothing that the source has.

**Test.** That of apps-8, which keeps the case from arising. The change of offset has no test of its own.

**Cost.** None.

# erasure-9: a hold or an erasure missed an id with a compatibility ideograph

**Found by** the tester of erasure (a model).

**How it showed.** Under `ids: ignore-case`, a person held as U+F9E1 was erased as U+674E, and an erasure of U+FA10 missed the events of U+585A.

**Cause.** Text that folds to something with no case and no decomposition is under the folded text's plain id, and requests covered only further ids that are case-blind.

**Fix.** A request covers that folded spelling as a form of the same person.

**Tests.** `SpellingsTest.aCompatibilityIdeographIsHeldAndErasedWithItsUsualForm`.

**Cost.** The two spellings share one key, so erasing the rare one erases the usual one also where case counts. A hold or erasure of the rare one from an earlier release has only a hash, and must be made again.

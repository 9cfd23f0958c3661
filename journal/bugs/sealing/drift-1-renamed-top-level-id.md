# drift-1: a second person's renamed top-level id passes for the first person's field (open)

**Found by** the fixer of renamed ids (a model).

**How it shows.** In JSON with no schema, `courier_id` becomes `driver_id` beside a buyer. It is sealed under the buyer's key, and outlives the courier's erasure.

**Cause.** The manual promises that an undeclared field of an event about one person is that person's, and the courier may truly be absent. Refusing every such event would break that promise.

**Test.** `RenamedIdsTest.aSecondPersonsRenamedTopLevelIdIsNotTheFirstPersons`, which is expected to fail.

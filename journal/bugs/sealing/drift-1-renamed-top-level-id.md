# drift-1: a second person's renamed top-level id passed for the first person's field

**Found by** the fixer of renamed ids (a model).

**How it showed.** In JSON with no schema, `courier_id` became `driver_id` beside a buyer. It was sealed under the buyer's key, and outlived the courier's erasure.

**Cause.** Only an object that had the rest of the id's path counted as a missing person.

**Fix.** So does any undeclared member or header that is named like an id, or shares a word with the missing one. A JSON schema that allows any member counts as none. The search at the switch now covers every entity with several people.

**Test.** `RenamedIdsTest.aSecondPersonsRenamedTopLevelIdIsNotTheFirstPersons` and `norIsHerRenamedHeader`.

**Cost.** A new `coupon_id` is refused too while a person's id is absent, until the policy lists it.

**What stays.** `{"buyer":1,"driver":7}` and `{"buyer":1,"points":7}` differ only in what a word means, and the manual promises to take the second. Refusing every undeclared member was built and run: it failed three tests of that promise, and still missed a person for whom the policy has no entry.

**Expected to fail.** `RenamedIdsTest.norIsOneWhoseNewNameIsLikeAnyFields`.

# assayers-2: a hold on kept purposes refused a first migration

**Found by** the tester of the search for losses (a model).

**How it showed.** Someone was erased in part and then held, which covers only her kept purposes. An event of hers alone had an undeclared field. The stream's first migration was refused, because "another is erased", so her erased name was still served.

**Cause.** The fix of notaries-2 counted any key of a held person as held, even her own erased one.

**Fix.** In that rule, a hold on someone who is erased in part covers only the keys that she still has. Her damaged event needs the kept key too, so it is still refused.

**Test.** `LossCheckTest`, for both events.

**Cost.** None.

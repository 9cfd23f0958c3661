# registry-13: `hold add` succeeded for someone whose key was gone

**Found by** the reviewer of the key registry (a model).

**How it showed.** After `erase Cy`, `hold add cy` exited with 0, though her events were null where case is ignored.

**Cause.** A person counted as held if any of their ids was.

**Fix.** They are too late if an exact id has a tombstone, or a case-blind one while some stream ignores case. The hold is still placed on what lives, since elsewhere `cy` may be someone else.

**Test.** `HeldPeopleTest.aHoldIsTooLateIfTheKeyOfAnyStreamIsGone`.

**Cost.** None.

# heirs-3: a harmless amendment ended the wait for a wrongly sealed event that had been trimmed

**Found by** the tester of the fixes to restores and quarantine (a model), on real processes.

**How it showed.** Ben became `erased`, with his email in the clear on all three nodes.

**Cause.** [hunch-126's fix](hunch-126-trimmed-find-still-on-disk.md) kept a find only under the version of the policy that had made it.

**Fix.** The stream's row records the find, and it stands through amendments once the stream has deleted events. A trim before any search is covered under hunch-126.

**Test.** `AmendmentTest.whatWasFoundHoldsErasuresWhileATrimLeavesItOnTheDisks`.

**Cost.** In such a stream even an amendment that would have cleared the find, such as `as: schema`, must be followed by a migration.

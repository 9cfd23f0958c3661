# keepsakes-3: the search for renamed ids passed over version 1 policies

**Found by** the tester of upgrades and purposes (a model), on real processes.

**How it showed.** 0.4.0 had sealed `"driver": {"id": 4}` as the buyer's. After the upgrade 4 was `erased`, and her phone number was served.

**Cause.** The fix of [admitted-6](../sealing/admitted-6-renamed-id-was-anonymous.md) chose streams by whether their policy reads schemas, though its rule covers plain JSON too.

**Fix.** An entity with several people and a nested id is searched under any policy.

**Test.** `SecondSearchTest.soDoesOneThatAVersion1PolicyGaveToSomeoneElse`.

**Cost.** More streams are searched at the switch.

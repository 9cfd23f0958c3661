# assayers-3: an id that moved into a header's JSON outlived its erasure

**Found by** the tester of the search for moved ids (a model).

**How it showed.** The policy had `$.courier.id`. A producer sent `"courier": null`, and the header `courier` with `{"id": "ada", "phone": …}`. That was served after she was `erased`.

**Cause.** `MovedIds` gave a string's JSON its member's name, but a header's JSON none.

**Fix.** It has the header's name.

**Test.** `RenamedIdsTest.norInAKeyOrAHeaderThatThePolicyDoesNotRead`, which failed without the fix.

**Cost.** Such an event is refused or quarantined until the policy lists that id.

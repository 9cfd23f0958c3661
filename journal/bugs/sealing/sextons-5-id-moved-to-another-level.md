# sextons-5: a second person's id that moves to another level outlives her erasure

**Found by** the tester of the fixes to erasures and the reader library (a model).

**How it showed.** `$.delivery.courier_id` becomes a top-level `courier_id`. She is `erased`, and her id and phone are still served.

**Cause.** `MissingIds` looked only where the path broke off, and `IdNames` needed whole words.

**Fix.** Unless a null or a schema shows that the id was left out, `MissingIds` looks at every undeclared member of the key and the value, and at the headers. A word of four letters or more also counts within another, as in `courierid`.

**What failed.** `SealingPropertiesTest` found that such a header's name went with the first person. After her erasure its quarantined value passed for hers. The name is now nobody's too.

**Test.** `RenamedIdsTest.norIsOneThatHasMoved` and `evenIntoAHeader`.

**Cost.** While a person's id is absent, a new `coupon_id` at any level is refused until the policy lists it.

**What stays.** A header needs the person's own word, or every `request-id` would be refused. An id that moves there and is renamed too is a case of [drift-1](drift-1-renamed-top-level-id.md).

# erasure-11: erasing `shredlog-notices:DATE` emptied that day's notices

**Found by** the tester of erasure and holds (a model).

**How it showed.** A customer with that id shared the day's key.

**Cause.** The day was hashed as an ordinary person.

**Fix.** Such a name is hashed apart everywhere but on the erasure topic. Moving the day instead would have needed both keys to be expired, which erases the customer.

**Test.** `ErasureTopicTest.aCustomerWhoIsNamedLikeADayTakesNoNoticeWithThem`.

**Cost.** One comparison of a length for each id.

**What earlier releases stored.** Their events have such a customer under the day's key. The [search after an upgrade](bug-amend-4-sealed-wrongly-by-0.2.0.md) finds them, so erasures wait until the stream is migrated again, and reads are masked meanwhile. The journal had called this a false `erased`, but its test had only the registry, and no search.
Their holds and erasures of the customer were on the day's id too, and the first fix lost sight of both. Each also covered the case-blind id, which a day's expiry never does, so that id tells them apart. A request now takes in those ids where they are in use, and someone who was erased keeps theirs.
Marking each expiry with a further tombstone was considered, and would not have told the expiries of earlier releases.
The tests are `AmendmentTest.whatAnEarlierReleaseSealedUnderADaysKeyIsMaskedAndHoldsItsNamesakesErasure` and `aNamesakeWhomAnEarlierReleaseErasedStaysErasedAndADaysExpiryErasesNone`, and `SpellingsTest.anEarlierHoldOnACustomerNamedLikeADayKeepsThem`.

**Still open.** The erasure does not destroy the day's key, which would empty that day's notices. So a record that a `sealed` consumer kept from before the migration still opens, until those notices expire, or for ever if the day has none. `SpellingsTest.erasureDestroysTheKeyThatAnEarlierReleaseGaveACustomerNamedLikeADay` shows that the key lives on.
Until the migration, the customer's old values also go if that day's notices expire first.

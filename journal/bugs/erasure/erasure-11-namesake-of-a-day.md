# erasure-11: erasing `shredlog-notices:DATE` emptied that day's notices

**Found by** the tester of erasure and holds (a model).

**How it showed.** A customer with that id shared the day's key.

**Cause.** The day was hashed as an ordinary person.

**Fix.** Such a name is hashed apart everywhere but on the erasure topic. Moving the day instead would have needed both keys to be expired, which erases the customer.

**Test.** `ErasureTopicTest.aCustomerWhoIsNamedLikeADayTakesNoNoticeWithThem`.

**Cost.** One comparison of a length for each id.

**What earlier releases stored.** Their events have such a customer under the day's key. The [search after an upgrade](../migration/amend-4-sealed-wrongly-by-0.2.0.md) finds them, so erasures wait until the stream is migrated again, and reads are masked meanwhile. The journal had called this a false `erased`, but its test had only the registry, and no search.
Their holds and erasures of the customer were on the day's id too, and the first fix lost sight of both. Each also covered the case-blind id, which a day's expiry never does, so that id tells them apart. A request now takes in those ids where they are in use, and someone who was erased keeps theirs.
Marking each expiry with a further tombstone was considered, and would not have told the expiries of earlier releases.
The tests are `AmendmentTest.whatAnEarlierReleaseSealedUnderADaysKeyIsMaskedAndHoldsItsNamesakesErasure` and `aNamesakeWhomAnEarlierReleaseErasedStaysErasedAndADaysExpiryErasesNone`, and `SpellingsTest.anEarlierHoldOnACustomerNamedLikeADayKeepsThem`.

**The key itself.** The erasure first left the day's key alone, so a record that a `sealed` consumer had kept still opened, for ever if the day had no notices. It now destroys that key too, and the case-blind one (`NamesakeKeys`). First it destroys the day's secret, which makes later notices pass over that day.
The tests are `SpellingsTest.erasureDestroysTheKeyThatAnEarlierReleaseGaveACustomerNamedLikeADay` and `ErasureTopicTest.oneWhoHasAComingDaysKeyIsAnnouncedOnceAndThatDaysNoticesGoUnderAnother`.

**A day that has notices** keeps its key until they expire, nine days at most. Nothing better can exist:

1. The earlier release sealed the customer's values and that day's notices under one key, and consumers and backups have copies of both.
2. Destroying it now empties notices that must stay readable for seven days, so consumers miss other people's purges.
3. Keeping it past those days, for a customer who lives, keeps erased people's ids readable. So until the migration, their old values go with the notices.

Meanwhile the cluster masks the customer, and their erasure waits at `key-destroyed` for the migration and for [the consumers' kept records](../migration/hunch-20-kept-records-sealed-wrongly.md).

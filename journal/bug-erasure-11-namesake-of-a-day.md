# erasure-11: erasing `shredlog-notices:DATE` emptied that day's notices

**Found by** the tester of erasure and holds (a model).

**How it showed.** A customer with that id shared the day's key.

**Cause.** The day was hashed as an ordinary person.

**Fix.** Such a name is hashed apart everywhere but on the erasure topic. Moving the day instead would have needed both keys to be expired, which erases the customer.

**Test.** `ErasureTopicTest.aCustomerWhoIsNamedLikeADayTakesNoNoticeWithThem`.

**Cost.** One comparison of a length for each id.

**Still open.** What an earlier release sealed for such a customer stays under the day's key: it goes when that day's notices expire, if it has any, and their erasure no longer reaches it.

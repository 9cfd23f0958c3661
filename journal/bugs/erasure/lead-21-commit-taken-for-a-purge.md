# lead-21, defaults-2: any commit was certified as a purge

**Found by** a reviewer of the known issues (lead-21) and a reviewer of the design (defaults-2), both models.

**How it showed.** A consumer was away for nine days, read `"id": null`, and committed. The receipt said that it had purged the person. So it did of any consumer that only read the topic, since Kafka's clients commit by themselves.

**Cause.** `Purges` compared the committed offset with the position, and nothing else.

**Fix.** A commit confirms only for a consumer that is declared with `--commit-confirms-purge`. The others are unconfirmed, and listed in `consumers_notified`.
Before a day's key goes, `Expiry` notes in the ledger who has not read that day. They stay unconfirmed for it, and keep `erasures-unread`, until `consumer purged`.

**Not taken.** A note for each consumer and day would grow for ever for consumers that never read the topic, so each has one span. Noting who *had* read a day would leave every later consumer unconfirmed for people that it never got.

**Tests.** `ErasureTopicTest.aCommitPastIdsThatHadExpiredConfirmsNothing` and `aReceiptListsWhoHasConfirmedAndNamesNobody`.

**Cost.** A receipt that lists notified consumers has version 3, or 4 if interim, which older commands don't check. A consumer that missed two days is unconfirmed for those between. If commits can't be read at an expiry, everyone has missed that day.
Nothing records who missed the days that expired before 0.4.0, so the declaration vouches for those.

# cousins-1, cousins-2, nieces-5, nieces-10, nieces-12: the ledger lost sight of someone whose exact id had gone first

**Found by** the testers of returning customers and of earlier leads (models).

**How it showed.** Under `ids: ignore-case`, `ada` was erased and `Ada` readmitted. A hold on `ada` was "too late" (cousins-2). Her next erasure had no notice, though its receipt confirmed the purge (cousins-1). Neither had a purpose's erasure or a keep's end (nieces-10), and her invoices waited for the hold of the next person on the list (nieces-12). With no readmission, invoices that `Ada`'s erasure had kept could not be held as `ada`'s (nieces-5).

**Cause.** Counts, notices, holds and the boundaries between people all go by an exact id. Spellings share a case-blind id, which can so outlive the exact one.

**Fix.** `StandIns` ends such a person with an exact id that has no key, and `NoticeIds` maps it to her text. `Requests.hold` holds a case-blind id that lives again or keeps something. [The design](../../stand-ins-and-repeats.md) has the options. The same rule found one more case: `ada`'s `--override-keep` of what `Ada` had kept was announced with no `person`.

**Test.** `ReturnedPeopleTest`, `ErasureTopicTest.someoneWhoReturnedInAnotherSpellingHasEveryKindOfNotice` and `soHasOneWhoEndsWhatAnotherSpellingKept`.

**Cost.** One more tombstone for each such person and purpose. The rules wait for the switch to 0.7.0. The ledger can't tell which entries of 0.6.0 lacked a notice, so the changelog has the operator ask again, which sends it. A keep that 0.6.0 wrote for her still waits for the next person's hold, unless it is ended with `--override-keep`.

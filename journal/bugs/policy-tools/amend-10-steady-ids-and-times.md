# amend-10: drafts left a date of birth and an account number clear

**Found by** the tester of amendments (a model).

**How it showed.** `born_at`, `account_id`, `user_ref` and `religion_id` were listed as clear, with nothing under `unsure`.

**Cause.** A last word such as `at` or `id` passed for harmless, or made the field a person of its own.

**Fix.** An id or a time that stays with one person is doubted. So is a person's id that goes one to one with another's, if no field is named for it.

**Not taken.** Doubting every pair of ids that go one to one also doubted buyers who always have the same seller.

**Tests.** `DraftTest.anIdOrATimeThatStaysWithAPersonIsDoubted`.

**Cost.** A few more doubts, such as for a tenant's id.

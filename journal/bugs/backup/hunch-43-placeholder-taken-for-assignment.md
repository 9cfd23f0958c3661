# hunch-43: the search of a backup passed an event that was sealed under a placeholder

**Found by** the tester of what earlier releases stored (a model), by reading. A test then showed it.

**How it showed.** The policy had `not_ids: [guest]`, and an event's key was `"guest"` with its quotes. By the old rule it was sealed under that text, where nobody's erasure reaches it. The backup was called sound.

**Cause.** An event under the key of someone whom it does not name was taken for an assigned one. The suspicion was of a placeholder that an amendment adds, which no release has allowed.

**Fix.** An event is not taken for assigned if the earlier releases' reading names its owners.

**Test.** `EarlierBackupsTest.anEventUnderAPlaceholderInQuotesDoesNotPassForAnAssignedOne`.

**Cost.** A page with such an event is scanned twice.

# kilns-1, kilns-3: one keeper's clock dated the ledger

**Found by** the tester of clocks and lost keys (a model).

**How it showed.** With the leader's clock four minutes fast, a returning customer's event that was stamped before her readmission lost her values (kilns-1). With it 40 days slow, a purpose outlived its date, and receipts were backdated (kilns-3).

**Cause.** The leader stamped every command and step by its own clock. That stamp ends a life, is signed in receipts, and must also have reached a keep's date.

**Fix.** It goes by the time that most nodes agree on, as it hears them itself, if its own is over a second from that. A date so still needs two judgements, the asker's and the leader's. Using the agreed time always would let its small errors put `erased_at` before `accepted_at`.

**Test.** `ReturnedPeopleTest.theLeadersFastClockDoesNotProlongAnEndedLife`, `KeptPurposesTest.norDoesTheLeadersHoldOneBackOrDateAReceipt`.

**Cost.** None. A leader that hears no majority of clocks still goes by its own, and dates that are stored stay.

# comers-4: a receipt counted two lives as two people

**Found by** the tester of returning customers (a model).

**How it showed.** `erase --purpose` took a kept purpose from two lives of one person, and its list entry and receipt said two people.

**Cause.** The ledger counted each key id that lost the purpose.

**Fix.** It counts only the latest of someone's lives. Each life still has its notice, as the manual says.

**Test.** `ReadmissionTest.erasingWhatTwoOfHerLivesKeepCountsHerOnce`.

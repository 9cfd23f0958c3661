# twins-3: a repeat's signed receipt counts one returned customer as several people

**Found by** the tester of the fixes to lives, holds and receipts (a model).

**How it shows.** After two readmissions, the receipt of a repeated request for one id says `people: 3`. 0.6.0 has it too.

**Cause.** `Erasures.repeated` counts an id for each life and stand-in. `Repeat` doesn't keep the right number, which `RepeatWriter` has.

**Fix.** A repeat notes one position for each person, and none for someone whom that reference has asked for in an earlier life. Repeats from before the switch keep their counts, since a stand-in or a purpose's id can't be traced to its person afterwards.

**Two more of its kind.** A first request for a purpose counted an earlier life and a stand-in as two people, which was the finder's lead. And `hold list` counted each held life, which [the model of people](../../a-model-of-people.md) found. Each now counts a person once. A hold from before the switch does so once it is placed again. A purpose still has a notice for each life.

**Tests.** `ReturnedPeopleTest.aRepeatCountsHerOnceHoweverManyLivesSheHasHad`, and the two after it.

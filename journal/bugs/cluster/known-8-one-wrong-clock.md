# known-8: one wrong clock destroyed notices and expired events

**Found by** a search of the journal and the manual (a model), and then shown by a tester (a model).

**How it showed.** With one node 30 days ahead for half a minute, the day's ids and a stream's events were gone.

**Cause.** Both went by their leader's wall clock.

**Fix.** `AgreedTime` asks four other nodes every 5 s, and gives the time that most have reached. Retention, expiry and a notice's day go by it. `clock-skew` names a node that is five minutes off.

**Test.** `ErasureTopicTest.oneWrongClockDestroysNoNoticeThatIsUnread`; `HoldsTest.oneWrongClockExpiresNothingAndRaisesAnAlarm`.

**Cost.** Four small calls from each node every 5 s. An event that a slow clock has stamped, its producer's or its leader's, still expires by that stamp.

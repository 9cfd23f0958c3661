# console-5: the console said that erasures go on while none could finish

**Found by** the tester of the console (a model).

**How it showed.** The top line was green above an `erasure-blocked` alarm.

**Cause.** It went by the groups' state alone.

**Fix.** It also goes by the alarms.

**Tests.** `ConsoleLagTest.erasuresAreNotSaidToGoOnWhileNoneCanFinish`.

**Cost.** None.

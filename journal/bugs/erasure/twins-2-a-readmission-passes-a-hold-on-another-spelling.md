# twins-2: a held person's new events are destroyed, once another spelling is readmitted and erased again

**Found by** the tester of the fixes to lives, holds and receipts (a model).

**How it shows.** `Ada` was erased, `ada` held, and `Ada` readmitted. `erasure show ada` said that she was held. Erasing `Ada` again took her new event in a stream that ignores case. 0.6.0 has it too.

**Cause.** The hold is on her exact id alone, since the case-blind one had ended. `Readmissions.obstacle` looks only at the readmitted spelling's ids, so the next case-blind life begins unheld.

**The bug is still open.** Proposed: record such a hold on the ended case-blind id too, so that the readmission is refused.

**Test.** `testing/bugs/erasure/twins-2.py` is expected to fail.

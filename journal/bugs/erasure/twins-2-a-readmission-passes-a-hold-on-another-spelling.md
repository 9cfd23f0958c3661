# twins-2: a held person's new events are destroyed, once another spelling is readmitted and erased again

**Found by** the tester of the fixes to lives, holds and receipts (a model).

**How it shows.** `Ada` was erased, `ada` held, and `Ada` readmitted. `erasure show ada` said that she was held. Erasing `Ada` again took her new event in a stream that ignores case. 0.6.0 has it too.

**Cause.** The hold is on her exact id alone, since the case-blind one had ended. `Readmissions.obstacle` looks only at the readmitted spelling's ids, so the next case-blind life begins unheld.

**Fix.** Such a hold is also placed on the ended case-blind id's marker, the id whose entry would begin its next life. `Readmit` writes no marker that is held, and a release lifts both.

| option | verdict |
|---|---|
| Hold the ended id itself | Every other spelling would show as held, and retention would keep the erased life's events. |
| Hold the next life's id in advance, and let the readmission pass | The manual says that a held person isn't readmitted. And releases, lists and searches would all have to know of an id that nobody has yet. |
| Hold the marker | Chosen. Only a readmission and a release look at it. |

A hold from before the switch has no marker, and the hashes don't tell whose spelling it is. The changelog says to place it again.

**Cost.** In a cluster whose streams all match case, a hold on `ada` also keeps `Ada` from being readmitted, as it already keeps her from being erased.

**Test.** `ReturnedPeopleTest.noOtherSpellingIsReadmittedWhileSheIsHeld`.

# kin-3: `erase --people` could leave someone out in silence

**Found by** the tester of whole people (a model).

**How it showed.** A person was left out for a hold, which was released while the question waited. The command erased the others, and not her. By reading, it would then have ended with 0, and a form that `--other-forms include` had announced was dropped too if the question took 2 s.

**Cause.** The last look replaced the selection, and only the ids in both were sent. Whoever was in just one of them was forgotten.

**Fix.** The last look can only narrow the selection. The held stay reported, an id that was accepted meanwhile stops the command, and a change is printed. `--other-forms include` is refused beside `--people`, since it would erase ids that had no review and no check for activity.

The look is now always made, and after the holds are asked about. It used to be skipped for 2 s, counted from the end of those questions.

**Tests.** `SelectionTest`; `WholePeopleTest.noOptionTakesFormsThatNobodyHasReviewed`.

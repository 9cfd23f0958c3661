# kin-5: someone who was spared still had `yes` in `people.csv`

**Found by** the tester of whole people (a model).

**How it showed.** A customer ordered after the search. `erase --people` spared her, but `active.csv` lacked her and `people.csv` still listed her, so nothing in the folder said who was spared.

**Cause.** The files were rewritten only if a remaining row had changed.

**Fix.** They are also rewritten if `people.csv` has someone who is active.

**Test.** `WholePeopleTest.erasingTheInactiveSparesWhoeverIsSeenUnderAnyId`.

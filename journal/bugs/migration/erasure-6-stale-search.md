# erasure-6: `stream delete` trusted a search from before an assignment (also history-1)

**Found by** the tester of erasure and holds (a model), and a tester with a recorded history (a model).

**How it showed.** A deletion was refused, the event was assigned to a held person, and `--override-holds` then deleted it.

**Cause.** A finished search was kept for as long as the holds were the same.

**Fix.** It is kept only while the partition's generation, policies and assignments are the same too.

**Test.** `HoldsTest.aSearchIsNotTrustedAfterAnEventIsAssigned`.

**Cost.** None.

# trial-3: a group that was committing here refused a promotion

**Found by** a model that moved a test estate by the manual, on overloaded cores. Another found causes in the code.

**How it showed.** `stream promote --match '*'` was refused, since a group's position "could not be stored here yet". The next try succeeded. Writes were stopped meanwhile.

**Cause.** Promotion copied each position twice, about 10 ms apart, and gave up. A copy is put off while the group's own commit is on its way, while it rebalances, or while an open transaction has *any* of its offsets, even another stream's.
The manual moves applications just before promotion, so all three are likely then, and overload makes each last longer. The trial's logs weren't kept, so we can't say which it met. The last gives the same words every time.

**Fix.** A transaction holds back only the copies for its own streams. Promotion tries again for 10 s while a position is merely unstored. Other doubts still refuse at once.

**Test.** `ImportFaultsTest.aGroupThatIsCommittingHereDoesNotRefusePromotion`.

**Cost.** A promotion that is refused for this cause takes 10 s longer to say so.

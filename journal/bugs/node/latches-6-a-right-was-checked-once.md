# latches-6: a removed user's list was erased after `user remove` had returned

**Found by** the tester of the product's guards (a model).

**How it showed.** An officer sent 250,000 ids and was removed a second later. All were erased in the next 15 s.

**Cause.** The grant was checked once, after the audit record. Later steps asked only whether the sender still waited.

**Fix.** A `RequestScope` asks for the right before each change leaves, on both ports. The change must also arrive before the node's grant lease ends, since a revocation waits for no longer. After an earlier change the answer is 504, and the command stops.

That limit alone would keep a part of a long list from ever crossing a slow link. So a change gets a second more for each 64 KiB, and the ledger, which has every revocation's note, refuses a request about people that was checked before one of those. The sender then checks again.

**Test.** `LongListJobTest.aListStopsOnceItsSenderHasLostTheRight`, `aChangeThatArrivesAfterTheRightMayHaveEndedIsDropped` and `aPartThatARevocationOvertakesIsNotCommitted`, and `RevokedRequestTest`.

**Cost.** On a secure cluster a small change has under 5 s to arrive, and is otherwise sent again. A change of over 64 KiB that is not the ledger's can still arrive that much later than a revocation.

# safes-11: running a takeover again undid `auth remove`

**Found by** the tester of backups, takeovers and recoveries (a model).

**How it showed.** A takeover failed after its fence. An authority was removed, the takeover was run again, and the authority's certificate logged in.

**Cause.** The lasting tables were copied at every fence and again at the end, where a late repeat could even meet the live cluster.

**Fix.** They are copied once, just after the fence, in an edit that records it (`Succession`). Every edit of a takeover requires the drill's mark. Refusing changes until the end, as the report proposed, would forbid a revocation while the drill serves.

**Test.** `SuccessionTest.aTakeoverThatIsRunAgainUndoesNothingThatWasDoneSinceItsFence`.

**Cost.** A rule or login that is changed on the old cluster after the fence is not taken.

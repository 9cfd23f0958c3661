# registry-12: a hold during `stream delete`'s search did not stop it

**Found by** the reviewer of the key registry (a model).

**How it showed.** A hold was acknowledged while the stream was still listed, and 3 s later the stream was gone.

**Cause.** The holds were read once, before the search. Events appended during it were missed too.

**Fix.** `hold add` changes `HoldStamp` before it answers, and a deletion commits only under the stamp that it began with. A time limit would not do, since a transaction retries for 10 s.
After the search, `Closing` stops appends, and what was added is searched. The controller lifts a mark that is left behind.

**Test.** `HoldsTest.aHoldThatIsAcknowledgedDuringTheSearchStopsTheDeletion`, and the two after it.

**Cost.** `hold add` needs the controller. Under a hold, a deletion pauses the stream's appends, for up to 40 s if its node dies then.

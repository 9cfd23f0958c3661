# lead-12: a takeover gave a deleted stream another's policy, and someone was falsely `erased`

**Found by** a reviewer of the known issues (a model), on real processes. The fix to hunch-170 caused it.

**How it showed.** A plaintext stream was backed up, deleted, and made again for other events, with a policy that left `title` clear. In the deleted stream `title` was a name. After a takeover, Ada became `erased` while her name was served.

**Cause.** A restore gave a stream with no policy that of its namesake, so that the namesake's producers would go on being sealed. Nobody had chosen that policy for those events.

**Fix.** The takeover is refused, before it changes anything, until the operator gives `--policy STREAM=FILE` or leaves the stream out (`NamesakePolicies`). The fence and the last step check again, since a namesake may come meanwhile. A drill takes no policy, and stays a listed plaintext copy. A drill that 0.3.0 had given one needs the flag too.
Where a takeover of 0.3.0 has already taken such a policy, which its notes in the ledger show, the stream is listed as a copy until it is written off.

**Not taken.** Restoring the stream with no policy. Erasures would rightly wait, but events that the old cluster sealed would now be stored in the clear, unasked.

**Tests.** `RemadeStreamsTest`.

**Cost.** One more flag in such a takeover, and a small table. The notes that [sparks-1](sparks-1-drill-with-a-namesakes-policy-could-not-take-over.md) added are no longer written.

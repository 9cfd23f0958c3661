# owned-56: an unfinished search can answer 504, and not the documented 503

**Found by** models that tested 0.5.0, as [a lead](../../leads-before-0.5.0.md).

**How it shows.** A search for the values that a new policy would lose did so twice. Nothing had been ordered, and asking again goes on with it.

**Cause.** By reading, `LossCheck.search` lets a call's time-out escape.

**The bug is still open.** Proposed: turn `TIMED_OUT` into `UNFINISHED` there.

**Test.** None shows it.

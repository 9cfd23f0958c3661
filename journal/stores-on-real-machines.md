# Stores on real machines

## The questions

[Fronts and stores](fronts-and-stores.md) had run only in the simulator, whose machines are endlessly fast, and as seven processes. One machine can't hold hundreds of JVMs under load, and has no cost for a packet.

1. **Do 12 fronts and 288 one-core stores pass every gate at a third of the stand-in?** Each front then has the load that it would have on 900 machines, so a miss here rules the larger run out.
2. **Does the curve reach 70% of linear at 300 machines, with no append retried?** [Held appends](holding-late-appends.md) and the repeats of overdue tasks have not run there.
3. **Do the promises hold at the load of the first, while a zone is cut off and ten machines are destroyed, and how long do appends stop?**

One set of 340 machines answers all three in turn.

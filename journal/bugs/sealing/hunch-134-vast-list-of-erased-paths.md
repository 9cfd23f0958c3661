# hunch-134: the list of erased paths could be thousands of times its event's size

**Found by** the fixer of [swelling events](swelling-events.md) (a model), in the simulator, and shown on real nodes by the fixer of sealing (a model).

**How it showed.** Each path in `shredlog-erased` repeats the names above its value. An event of 480 KB under twelve `*` needs a header of 200 MB once its person is erased. All three nodes, with heaps of 512 MB, ran out of memory.

**Cause.** Only a single name's length was bounded, and every path was held and written whole.

**Fix.** The paths are held in a `PrefixTree`. If they would pass 8 MiB, or 64 KiB and 1 KiB each, each is written as the length that it shares with the one before, and the rest. No path is lost, and the spelling depends on the set of paths alone, so every form of the event still gives one header.
Each step is spelt once, and not once for each value below it: that took 3 s, and a `policy check` failed meanwhile.
A list that nothing is added to is copied as it is, so one that an earlier release stored still passes the audit.

**Not taken.** Refusing the event does nothing for history. A path that stands for many values can't tell an erased id from one that was null.

**Tests.** `LongNamesTest.pathsThatWouldDwarfTheirEventShareTheirStarts`, `PrefixTreeTest`, and the sample `json-deep` of `SwellingEventsTest`.

**Cost.** A consumer that reads the header of such an event must expand it. Opening knows no release, so this does not wait for the switch, and a node of 0.2.0 that scrubs such an event again garbles its list.

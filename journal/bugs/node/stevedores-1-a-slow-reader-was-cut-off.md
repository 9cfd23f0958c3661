# stevedores-1: a backup of large events failed over a slow link

**Found by** the tester of large answers (a model). The fix for [brims-1](brims-1-a-paused-export.md) caused it, and no release has it.

**How it showed.** Nodes had 1,024 MB, events had 7.5 MB, and a proxy passed on 100 KB a second for each connection. The node closed answers midway, and the command gave up.

**Cause.** A caller counted as paused if one write blocked for 10 s. Linux wakes a writer only when about a third of its buffer of 4 MB has drained. So the backup's workers cut each other off.

**Fix.** The limit is two minutes. By that arithmetic, a reader is now safe above about 11 KB a second.

**Not taken.** The socket's own counters would show progress sooner, but only on Linux, and with another mechanism.

**Test.** The finder's script passes. The project has no test of it, since one would have to be timed.

**Cost.** A paused export holds up its user's other large answers for two minutes.

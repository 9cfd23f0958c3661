# checks-1: a cluster that imported its own stream waited for itself

**Found by** the independent checker of 0.4.0 (a model), in the first whole run of `testing/history`'s `desk` since a8125363, which brought the bug. No release had it.

**How it showed.** Promotion timed out five times, and afterwards a group never got its position on the copy.

**Cause.** To serve many topics at once, an import now asks its source for all of a group's positions. Shredlog answers that question only after a pass of each of its own imports. Here that was the pass which had asked.

| option | verdict |
|---|---|
| Refuse such an import | 0.3.0 took it, and it is the only way to rename a stream. |
| Give up the wait sooner | Each pass would still take that long, and a tool could miss positions during a slow first login. |
| An import's own listing doesn't wait | Chosen. The listing only says which topics to ask about, and the question by topic waits as before. |

**Test.** `OwnSourceTest`, which timed out without the fix.

**Cost.** None measured.

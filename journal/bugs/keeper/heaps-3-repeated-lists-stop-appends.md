# heaps-3: long lists of erasures that are repeated stop appends on starved cores (open)

**What users can meet.** With seven servers on two busy cores, two lists of 100,000 erasures take over two minutes, and longer if they are sent again to other nodes. Meanwhile appends can wait some seconds, and another erasure can time out. Send shorter lists, one at a time.

**Found by** the tester of recorded histories (a model), who saw it once. The fixer of memory (a model) repeated it in two runs of two.

**How it shows.** With two purposes and a migration, two lists of 100,000 are each sent again after every 504. With seven servers on two cores, neither was answered in 120 s, nodes could not renew their leases, and appends stopped for 15 and 13 s. In the second run one list ended, and appends stopped for 30 s. On four cores both lists ended within 57 s, and the longest gap was 2 s.

A later tester (a model) saw both lists time out for over 100 s on four busy cores, in one run of three.

**Cause.** `LedgerClient` and the caller both repeat a call whose answer is late, while the leader still works on the first. Leases are renewed on the same loop, as [gates-3](gates-3-long-list-of-held-people.md) says, so they wait behind the copies.
Reading the code suggested that the copies were commands. Stack samples of the leader showed lookups instead: up to 250,000 ids went in one call, which was sent again every 2 s.

Each row is one run of the script on a busy machine. In the last two, the ledger's loop got about a twentieth of a core.

| build | lists answered in 120 s | longest gap in appends |
|---|---|---|
| Before | 0 | 66.9 s |
| A repeated command joins the copy under way, and is waited for longer | 0 | 46.1 s |
| That, and lookups in pages of 2,000 ids | 0 | 3.3 s |

Pages alone were not measured. Renewing on another loop is unsafe, since a renewal reads the ledger's end.

**Mended so far.** Every lookup of a list goes page by page (`PagedLookup`). A long list with the same people, reference, terms and user shares the outcome of one that the leader has proposed and not applied (`ListsUnderWay`).
The leader confirms its leadership first, so nobody has been told of a later command, and the answer is not stale.

A request whose sender has given up now stops at its next page or slice, where it used to run beside its own repeat. That work also turned up [brims-2](../key-shards/brims-2-an-erasure-in-anothers-scope.md).
In the recorded history that had failed, whose caller waits 30 s and then tries any node, both lists were answered after 183 s before this, and after 92 s with it. Each is one run on four busy cores, and a build shared them in the first.

**Mended in 0.6.0.** A repeat starts nothing again, since [a long list is one job](../../long-lists.md). Before that, one pass on two busy cores took 10 s to search for other forms, 13 s to look up quoted ids, 20 s to commit and 4 s to destroy the keys, and was still looking up what is kept when its 60 s ran out.

**Still open.** The work is no less. In the script's 120 s, on a machine that was otherwise full, the two lists got through their search and 20,000 and 50,000 people, and the longest gap in appends was 6.6 s. That was with parts of 10,000.
With the final parts of 20,000, in one run, the longest gap was 3.8 s, but neither list got its first part answered: each turn ended with "Group ledger-0 is not available".

A later tester (a model) took 60 stack samples of the leader's ledger loop, which got a tenth to a twentieth of a core. About half of the busy samples were look-ups, and a part's slices took turns with their pages.
So a part outlasted its 10 s and was applied all the same, and its repeat paid for it again, and for the look-ups of the next two parts. Two things were changed together:

- A command of 2,000 key ids or more gets tries of 8 s, for 34 s.
- The look-up of quoted ids asks only for positions. It had the leader work out every purpose of each, which nobody read.

After that no list failed at the ledger, in two runs. With each repeat sent to the same node, as the manual says, both lists ended after 135 and 138 s.
The script still fails: it allows 120 s and repeats on any node, where the search for other forms starts again. That search took up to 60 s, and appends waited up to 6.7 s during it. Three single erasures beside the parts outlasted their own 10 s, and were answered with 504.

A wrong guess was that memory segments made the ledger's table slow under the quick compiler. With buffers a miss took 633 ns and not 763, in one run each, so the table was left alone.

Asking for four pages at once was built, and dropped. With the clients on the same two cores, no list was answered with it or without, and the longest gap in appends was 18 s with it and 14 s without. As the script is meant to be run, the present code answered no list, and its longest gap was 2.7 s.

**In 0.7.0** the script passed in three runs of three on a busy machine: the lists ended after 61 s before [that release's changes to storms](../../storms-and-slow-nodes.md), and after 59 and 64 s with most of them. No gap in appends was over 1.3 s, and no search was refused for a silent shard.
So those changes are not what made it pass, and it stays listed. On four cores the same lists take 36 CPU-seconds, since each person has three keys, which three nodes and the keepers puncture.

**Tests.** `testing/bugs/keeper/heaps-3.py` shows what is open. In `LongListTest`, three tests fail with the pages, the joining and the longer wait turned off. Two in `AbandonedErasureTest` failed before abandoned requests stopped. `LongListJobTest.aPartOutwaitsStarvedKeepersAndIsCommittedOnce` failed with 10 s for a part.

**Cost.** A lookup takes a round trip for each 2,000 ids. A part of a list waits 34 s or more for silent keepers, where it waited 10 s.

# anvils-2, wedges-5: replaced disks, and images after many empty starts, passed for current

**Found by** the testers of the log's files and of the leads on disks (models), on real processes.

**How it showed.** Each log node was given an empty disk in turn and caught up. Ten more events were acknowledged, and the nodes were started on their earlier disks. They elected a leader, lost those events and gave their offsets again, with no alarm (anvils-2). Images did the same after nine starts on empty folders (wedges-5).

**Cause.** A witness compared a disk only with its own earlier counts, and a replaced disk has the highest count of its id. It also kept each node's last eight disks, empty folders included. Unproven replicas then elected unanimously.

**Fix.** [Disks have generations](../../disks-have-generations.md). A witness keeps each node's serving disk, never drops its count, and tells every earlier disk that it is old.

**Leads of the same cause.**

| lead | result |
|---|---|
| One earlier disk, beside an emptied node and one that lags; `node vouch --all` | Real, and fixed by the same rule |
| Groups' positions, transactions and the audit trail | They get the verdict that an image gets. Transactions wait for a recovery. The other two go on unanimously if only the keepers know, as the manual says of images. |
| After a power cut, a node on an earlier disk counted as having stopped with the witness | Real by reading. It now counts only on the disk that the witness last heard. |

**Tests.** `ReplacedDiskTest`. The `recovery` seeds now also put replaced disks back, and images after nine empty starts (`EarlierDisks`). With the fix taken out, 3 of seeds 0 to 27 lost events.

**Cost.** Three members in a report, two in an answer, and one each in `disk-count` and `witnessed-disks`. A node whose empty folder had caught up, and which then returns on its own disk, is behind until it has caught up again. Offsets that 0.6.0 gave twice can't be mended.

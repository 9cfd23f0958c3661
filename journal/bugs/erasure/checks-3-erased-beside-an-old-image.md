# checks-3 and annals-1: people were called erased while a node ran on an old image

**Found by** the checker of the promises (a model), in `testing/history/run 701 --secure --nodes 5` at f7032a39. Its rule had [a false alarm of its own](../../two-false-alarms-in-the-fault-tests.md), so the bug stayed in doubt until the tester of recorded histories (a model) showed it.

**How it showed.** A log node was put back from an image from before a scrub, and reached the keepers but not the controller. A person became `erased` 20 s after it had logged that its folder was old, with all 90 of her values on it. With no cut the window was 0.1 to 0.2 s.

**Cause.** The witnesses told the node, and only the node told the controller. It also listed copies by the present placements, so after a retirement it listed nothing at first.

**Fix.** A witness saves each such start before it answers, and the controller asks the witnesses just before it declares anyone erased. It lists the whole disk until the node has listed what its files hold (`OldImages`).
The report proposed a record in the ledger. That would have had `base/raft` write to the ledger, and changed how `Command.Erased` applies.

**Test.** `OldImageTest` in `features/migration`. The history check and the simulator's `Inspector` now end an image's excuse when a witness has answered its node.

**Cost.** One round of calls before each rise of `erased`, and 0.3 s more while a witness is silent. Any old image on a cut-off log node holds erasures up, though it may have no plaintext. If it is emptied before it has reached the controller, it must be written off as a lost disk.
The controller asks only after the switch to 0.5.0. An image whose node has reached no witness stays unknown.

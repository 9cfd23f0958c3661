# console-7: smaller gaps in the console

**Found by** the tester of the console (a model).

| how it showed | cause | fix | test in `ConsoleJobsTest` |
|---|---|---|---|
| A second request for someone erased was said not to exist. | The search read only requests that added a tombstone. | It also asks the ledger for the references that repeat people, and the row has that reference's receipt. A second one for someone held was fixed with registry-20. | `aSecondRequestForSomeoneErasedOrHeldIsFoundWithItsReceipt` |
| "Waits for" showed three disks of one stream, and hid the rest. | The page cut the list at three. | `erasure/search` gives one line for a stream's disks, and the page shows every line. | `anUnfinishedRequestSaysWhatItWaitsForAndThePageFitsAPhone` |
| A held person who was found by their id was shown without the hold. | No call named one person's holds. | `hold/show` does. | `aHeldPersonWhoIsFoundByTheirIdIsShownWithTheHold` |
| The stale banner linked to a node that was known to be down. | Its list came from the metadata alone. | It leaves out those that the nodes' panel last saw down. | `aDeadNodeSaysWhatItMeansAndTheOfficerReadsOnlyWhatConcernsErasure` |
| The banner flashed when a hidden tab returned. | Time in which the page asked nothing counted as silence. | Silence counts from when the page was last shown. | `aTabThatIsShownAgainDoesNotCallAHealthyNodeSilent` |

**Cost.** A search with a text reads every repeated reference on the ledger's leader. It finds those only once every node runs 0.3.0, and lists the newest 20.

# hush-1: a restart made a keeper vouch for a lagging peer's metadata

**Found by** the model that [built the rule](../../waiting-once-for-a-silent-node.md), by reasoning. A tester (a model) showed it in the simulator.

**How it showed.** A log node and one keeper of four missed an enforced change, such as a `sealed` cutover. A second keeper started on an empty folder within reach of those two alone, took their image, and restarted.
The two keepers then gave the node a lease on the metadata from before the change.

**Cause.** A keeper that starts with no image gives no lease until it has heard from the controller. After the restart it had an image, and nothing said where that came from.

| option | verdict |
|---|---|
| Save no image until the controller has been heard | Reasoned only. A takeover's deposits must be saved, and so must a change that the keeper is asked to save. |
| A flag inside the image's file | That format is also the controller's snapshot, and 0.3.0 reads it. |
| **An empty file beside the image** | Chosen. It is made before the first such image is written, and deleted only once the controller's image is on the disk. |

**Tests.** `EnforcementTest.thoughItRestartsWithThatOnesImage`, and the one after it, which shows that the mark goes again.

**Cost.** One look for a file at each save of the image.

# A home zone, and no majority in one

## The problem

With three sites 30, 50 and 70 ms apart, a median append took 134 ms for known people and 566 for new ones. A new person's append commits in a key shard, among the keepers and in its partition, and those three leaders were anywhere.

Two things went wrong when a site was lost. The manual's six keepers in three zones could make no new root, so erasures stayed at `accepted`, which only one cell of one table said. And after 90 s every group was rebuilt with two replicas in one site, with no alarm. That site could then acknowledge alone.

## Leaders

| option | verdict |
|---|---|
| Put the home's replica first in each placement | Not enough. The ledger's placement is the keepers' to change, and a placement is not reordered while one of its nodes is down. |
| Have other zones campaign later | No. It slows the fail-over that matters most, which is the home's. |
| One more step in [the rank that stores have](fronts-and-stores.md) | **Chosen.** It is one term in `LeadRank`. Placement, handovers and pacing follow with no other change. |

A front elsewhere comes before a store at home, since a store may have one core. The ledger and the controller move only for a lower rank, and never to even the load.

## Majorities

| option | verdict |
|---|---|
| Rebuild as before, and raise an alarm | No. By the time that it is read, a site has acknowledged alone. |
| A setting that allows two replicas in a zone | No. It would be turned on in one outage, and stay on. |
| Never, unless the lost node is drained | **Chosen.** Draining a node that is down already meant giving it up. Cancelling that, or adding a zone, spreads the replicas again. |

A role that is in fewer than three zones is as the operator laid it out, and is not held to the rule. The rule also covers a new stream, which now keeps a place on a silent node, and the trimming of a controller that was founded on more than three.

**The cost** is that a group can stay on two replicas until an operator acts, also when one node is lost and its zone has no room. One more loss then stops it, where two replicas in one zone would have survived a machine's. `rebuild-waiting` names both ways out.

A group with two lost replicas used to try only the first. It now tries each, since the first may be the one that must wait.

## Saying what a loss stops

`ZoneLoss` counts each group's voters without a zone. For the keepers it uses the rule by which a root is committed. It goes by placements, so a replica that is still being copied counts as present.

## What is left

[Long links](long-links.md) has the gain over delayed links, and what happens when a site is lost.

# leads-6: images from before an upgrade undid the switch

**Found by** a reviewer of the design (a model).

**How it showed.** The restored controller was back on 0.1.0, and refused `key-shard recover`. An image with no lineage now never wins, so the switch comes back with the keepers' image.

**Still open.** Nodes that are started on the old release itself can't be made to ask, and the manual says never to.

**Cause, fix and cost** are those of [known-1](known-1-restored-controller.md).

**Test.** `RestoredControllerTest.metadataWithNoLineageGivesWayToTheKeepers`.

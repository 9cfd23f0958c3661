# core-3: nodes that couldn't reach the controller acknowledged appends to a deleted stream

**Found by** the tester of the core (a model).

**How it showed.** Two nodes were cut off from the controller, but not from the keepers. A stream was deleted and made again as sealed. They acknowledged 100 events into the old one, in the clear, and those were lost. They also served consumers by declarations that had been changed.

**Cause.** A command waited only for the nodes that were in touch. The others used metadata of any age, and asked only nodes that share a group with them.

**Fix.** A node that is cut off asks the keepers too. It takes appends only within 5 s of comparing its image with the controller's or half of the keepers'.
While a log node is silent, `stream delete` and `consumer set` check that more than half of the keepers have the change, and then wait that long. If the keepers don't have it, the answer is 504 and says so.

A node that reaches neither the controller nor the keepers still serves the reads that need no key, by the declarations that it has, as the manual says. Keepers that a takeover has not adopted hold no metadata, and give no such protection.

**Test.** `MetadataTest.nodesThatReachOnlyTheKeepersHaveAnEnforcedChangeOrKnowThatTheyMayNot`.

**Cost.** Those commands take 5.5 s longer while any log node is down. While the controller is away, each node asks each keeper every 0.7 s.

# The simulator's lawsuit didn't follow a refusal's advice

**Found by** `system` seed 208, on a branch whose changes to syncs had reshuffled the seeds: "still not so: a held person is erased".

**Cause.** An amendment had left values under other people's keys. A hold's release that would run an erasure is then refused, as the manual says, until the stream is migrated again or the loss is accepted. The simulated officer accepted it when an erasure was refused, but only repeated a release.

**Fix.** The officer treats both refusals alike, and still requires that an amendment had begun. The product is unchanged, and the seed passes.

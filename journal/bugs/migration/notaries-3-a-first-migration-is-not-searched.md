# notaries-3: a first migration had no search for losses

**Found by** the tester of the fixes to sealing and migrations (a model).

**How it showed.** A held person had withdrawn marketing. The first migration, to a policy with that purpose, nulled her marketing values and all of her damaged event.

**Cause.** `LossCheck` compared two policies, so it needed an earlier one. Each way of ordering a policy had its own test of whether to search.

**Fix.** One rule serves first and later migrations, jobs and amendments: the stream is read if anyone is erased, and there is a hold or either policy has a purpose. With no earlier policy, every value counts as clear. A job asks the keepers once for all its streams.

**Weighed.** Always searching would read every history twice. With nobody erased no key has gone, and with no purpose and no hold nothing stands against an erasure.

**On the way.** Asking the keepers first kept the readers step from taking effect while they were away, which `SinceTheBackupTest` caught. It now goes on without them if the policy has no purposes, and the cluster has never stamped a hold or taken over. A hold from a release that stamped none is missed then.

**Test.** `LossCheckTest`, which also checks that nothing is read where nothing is at stake.

**Cost.** The readers step asks the keepers one question, or two once anyone is erased. With a hold or a purpose as well, it reads the stream and waits for open transactions. Until the switch to 0.5.0 it is then refused.

**Not covered.** An import seals as an append does, and isn't searched. Nor does a first migration to `ids: ignore-case` spare a person whose hold came after another spelling's erasure, which the manual calls too late.

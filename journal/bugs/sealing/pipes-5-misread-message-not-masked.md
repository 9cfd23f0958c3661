# pipes-5: after the upgrade, an erased name was served where 0.2.0 had read the wrong message

**Found by** the tester of clients and connectors (a model).

**How it showed.** 0.2.0 took a nested Protobuf message for its neighbour, and left a name in the clear. The search found it, but reads served it after its person's erasure.

**Cause.** The first fix of [legacy-4](legacy-4-masked-though-rightly-sealed.md) exempted every such event from the mask, trusting the very reading that is in doubt. It also named only the people in its key and headers.

**Fix.** Such an event is read as both messages (`BothReadings`), and names everyone whom either does. Its stored form is trusted only if both give each byte the same owner, or the other doesn't decode. Otherwise it is masked whole with any of those people.

**Test.** `EarlierReleaseTest.butOneThatMayHaveBeenReadAsItsNeighbourGoesWithWhomeverEitherNames`.

**Cost.** Each such event is scanned twice more. Where the readings differ, a living person's values in it are masked with an erased one's, until the policy has `message_indexes`. Nothing stored is lost by that.

# hunch-131: an erased key was all that linked another person to their value

**Found by** the fixer of sealing (a model), with the property test of [hunch-130](bug-hunch-130-masked-event-changed-owners.md).

**How it shows.** `pupils.ada.guardian` is the id for `phones.ada`, and both keys `ada` are sealed as hers. Once she is erased, nothing in the plaintext says whose the phone is.
A sealed event keeps it under the guardian's key, but a migration starts from what is readable.

**Cause.** The link is the erased name itself.

**First fix.** The keys were matched by position, which was right if both maps had one order, and otherwise silently gave the phone to another guardian. It became a value with no id: a finding, or quarantined alone.
That left two faults. A lesser id under the same key took the value, so one person's erasure destroyed it and its owner's missed it. And a range that was sealed before the scrub failed its audit.

**Second fix.** `ErasedLinks` works out which bindings may have been one before a name was erased: their keys are in different maps, and both are erased, or one is and the other was not bound to go with it.
A lesser id is withdrawn if such a binding has a better one, so the value has no id. The audit accepts that one value under the key of anyone whom the event names, and holds the rest of the event to the policy.

**Tried and undone.** Doubting every lesser id near an erased name failed the older property test. Where the role itself owns the key, what it linked went with it, and a living neighbour's values were quarantined for nothing. Lists also had to keep their place among a binding's wildcards.

**Not taken.** Keeping the link needs one placeholder for both keys. A placeholder is its position in every released format, and the reader library names paths by it.
Refusing such policies was rejected: they are right on a stream that is never migrated, and the only way on would be to leave the keys clear.

**Tests.** `MaskedEventsTest.aLesserIdDoesNotTakeAValueWhoseLinkIsErased`, `whatWasSealedBeforeItsLinkWasErasedPassesTheAudit`, and the property `anErasedLinkGivesNobodysValueToAnother`, over policies that the older one leaves out.

**Cost.** An operator must assign such a value. A masked event costs two small maps more to scan, and no other event is affected.
The property test showed that the audit can still report a mismatch, which a redo clears, if the erasure falls between a range's sealing and its audit, and the linked value is empty or is itself a name whose owner is erased too.
So can a key that is given twice in one Avro or Protobuf map, since its two entries share their paths.

What is left has an expected failure in `MaskedEventsTest`, for an empty value only.

# hunch-131: an erased key was all that linked another person to their value

**Found by** the fixer of sealing (a model), with the property test of [hunch-130](hunch-130-masked-event-changed-owners.md).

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

## The audit's false mismatches

The audit still failed if the linked value was empty, was itself a name whose owner was erased too, or was under a key that an Avro or Protobuf map had twice.
A new property, `wheneverALinkIsErasedTheAuditPasses`, holds every sealing of an event against every state of its plaintext. With the empty values mended it still failed for 642 of 144,000 events.
Of those, 614 were of a kind that nobody had listed: the *sealer's* replica had been scrubbed, and the auditor's had not.

**Cause.** The allowance began from what the auditor's own plan doubted. But either side may be the one that knows more.

**Third fix.** If an opened event has lost a name, the audit plans it afresh from what opened, and so knows no more than any sealer did. A value with no id may then be under anyone whom the event names, and an empty one may be sealed or not.
If the two copies differ, `UnlinkedMatch` blanks both, and allows only that one lacks values which have no id in the other. That is stricter than before, when anything that the sealed copy listed as erased was excused.
It goes by bytes. Comparing decoded paths, as `ErasedMatch` does, failed for entries that share a key.

The same run showed a loss. If a Protobuf message came in two parts, an id that one part left out passed for the erased id of the other. With the real id that made two, so the next scrub took the event for damaged and dropped all of it.
A listed id now yields to one of its rank that is still there.

**What has no fix.** Two entries with one key share their paths. If one's id is erased and the other's was sent empty, the scrubbed bytes are also those of an event in which both were erased. No reader can tell which it was, so it takes the safe reading, and the second entry's values go too.
A range that was sealed before then differs truly, and needs a redo. No encoder writes a key twice unless messages are concatenated. It happened to 2 of 40,000 Protobuf events that were made to repeat keys, and the manual states it.

**Cost.** Only an event that has failed the first comparison is planned again, up to three times.

# hunch-131: an erased key was all that linked another person to their value

**Found by** the fixer of sealing (a model), with the property test of [hunch-130](bug-hunch-130-masked-event-changed-owners.md).

**How it shows.** `pupils.ada.guardian` is the id for `phones.ada`, and both keys `ada` are sealed as hers. Once she is erased, nothing in the plaintext says whose the phone is.
A sealed event keeps it under the guardian's key, but a migration starts from what is readable.

**Cause.** The link is the erased name itself.

**What is fixed.** The keys were matched by position, which was right if both maps had one order, and otherwise silently gave the phone to another guardian. It is now a value with no id: a finding, or quarantined alone.
Under a version 1 policy it would have gone with the erased, so there it holds its range up until an amendment says `version: 2`.

**Still open.** An operator must assign such a value. If its range was sealed before the scrub, the audit reports a mismatch. If its role has a lesser id under the same key, it goes to that person.
Keeping the link needs one placeholder for both keys. A placeholder is its position in every released format, and the reader library names paths by it.
Refusing such policies was rejected: they are right on a stream that is never migrated, and the only way on would be to leave the keys clear.

A key that is given twice in one Avro or Protobuf map is such a link too. Its two entries also share their paths, so an empty value in one can pass for the other's erased one. That is reported as a mismatch, which a redo clears.

**Test.** `MaskedEventsTest.aValueKeepsItsOwnerWhenTheKeyThatLinksThemIsErased` is expected to fail.

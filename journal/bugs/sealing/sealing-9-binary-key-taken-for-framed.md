# sealing-9: a binary key that starts with a zero was taken for a framed one

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under `type: schema` and `id: key`, the long 25198593 was sealed as person 8192 of some other topic's key schema. Other such keys were refused.

**Cause.** Each key was judged by its first five bytes, and no policy had to say whether keys are framed. The eight bytes of that long are exactly those of a valid framed key, so no reading of one key is right for both.

**Fix.** A new policy must say: `as: schema`, or `as: bytes` or a number's form. Without that, `stream create`, `migrate` and `import` refuse it, and name the line. A draft writes it, and the check tests it against the keys.
A policy that 0.2.0 attached goes on guessing. The search that follows the upgrade holds erasures up if such a policy took some binary keys for framed ones and others not. A migration to `as: bytes` mends those events, and an amendment to `as: schema` says that they were right.

**First try.** `as: bytes` was optional, so a policy that was written without it, and never checked, still misread keys.

**Not taken.**

- Naming a key in hexadecimal whenever it doesn't decode would lose framed keys whose schema has yet to arrive.
- Sealing under both readings lets one person's erasure destroy the other's values.
- Learning the kind from a stream's first keys is wrong when the first is such a key, and for a topic that moves to a registry's serializer.
- A registry's subjects say which schemas a topic's keys use, but only under one naming strategy, and `schema add` has none.

**Tests.** `BinaryKeysTest`, `FramedEventsTest.aKeyThatIsReadAsBytesIsNeverTakenForAFramedOne` and `FramedDraftTest`. The first script's policy is now refused, so `BinaryKeysTest` replaces it.

**Cost.** A policy file of 0.2.0 with `type: schema` and `id: key` needs an `as` before it is attached again, and so needs 0.3.0 on every node.

**Second try.** Holding erasures up only where the search met keys of both kinds missed a key that was appended after the search, and one with no plain key near it. Refusing such keys would have stopped the producers of framed ones, which 0.2.0's manual promised to decode.

**What closed it.** Under a policy that guesses, any key that is taken for a framed one lists a copy (`GuessedKeys`): before it is sealed, or when the search meets it. Appends go on, and erasures wait at `key-destroyed` until the policy says which the keys are. A restore searches such a stream again.
The tests are `aKeyThatComesAfterTheUpgradeUnderAnEarlierPolicyIsReachedOrHoldsErasures` and `theSearchFindsSuchKeysThatAnEarlierReleaseSealed`. It costs a stream whose keys really are framed one `policy apply` after the upgrade.
Until the migration, a misread event is under a stranger's key, and its own person's erasure does not mask it. Nothing in its bytes says which reading is meant.

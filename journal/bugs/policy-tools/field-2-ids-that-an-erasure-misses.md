# field-2 to field-7, field-9 and estate-4: a person with two ids, or an id that nobody would type

**Found by** a tester of field reports, and a tester who moved an estate from Kafka (both models).

**How it showed.** The draft had no guess, `policy check --strict` passed, `erase` said `erased`, and the person's values stayed.

| id | input | cause |
|---|---|---|
| field-2 | An OAuth `clientId` owned IP addresses | Any value that recurs looked exclusive to an id with one value |
| field-3 | The key `Struct{email=…}` was the id | Text that contains an address counted as an address |
| field-4, field-5 | A UUID with and without hyphens; a number and a `gid://` text | Nothing compared ids across types |
| field-6 | A number in base64 was the id | Text of under 16 letters never counted as encoded |
| field-7 | A .NET `Guid` key | `OtherForms` knew one byte order |
| estate-4 | A child row's tombstone was named by its row's number | Its numbers lay among the customers' |
| field-9 | `messageType: [...]` was sealed | "message" is a word for something personal, and a list can't be the type |

**Options.** A list of vendors' field names would mend these inputs alone. Putting the evidence in the drafter would leave hand-written policies unchecked, and putting it in both would write it twice.
So it is in the check, and the drafter runs the check.

**Fix.** Beside each id, a survey under a policy hashes its *core*, which is the address, UUID or number that it holds, and its *sort*. `IdCheck` and `SecondIds` compare those hashes, and those of contacts, across all types.
The manual's `drafting.md` lists the six signs. The core is a ticket of the sample, so both spellings of one person are sampled together: the tests find them among 20,001 people.
The drafter's own four mistakes are mended too. `erase` tries a UUID as 32 digits, in braces, as a URN, in base64 and in four byte orders, and a number in base64.

**Wrong guesses.** Both were false alarms on a made-up shop with 100,000 people, of whom few came back.

- A quarter of shared addresses under differing ids seemed a pattern. Among a dozen shared addresses, three households are enough for that. It takes half now, or ids of two sorts.
- A field whose values were ids elsewhere, each beside one person, seemed a second id. So did `invited_via`. Now the two series must hardly overlap, and a tenth of the values must match, unless they differ in sort.

**Tests.** `IdEvidenceTest`, half of which is streams that must draw no warning, and `ErasureTest.eachFormOfAUuidFindsTheOthers`.

**Cost.** Up to two more sampled values for each id in a check. In a list of over 6,250 ids, `erase` tries only a UUID's usual forms, which are five look-ups where there was one.

**Left.** Two ids that no event of the stream connects can't be found. A list still can't be the entity type, so consumers can't filter by it.

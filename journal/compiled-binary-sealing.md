# Programs for Avro and Protobuf

**Problem.** Once JSON had [programs](compiled-sealing.md), the same events took 1.3 times its CPU in Avro, and 1.45 in Protobuf.

## The design

A binary document's *outline* already named its shape, as a skeleton does for JSON. So the same recorder, layouts and one-pass writer now serve both, and a policy's meaning is still decided only by `Attribution`.
An event follows a program if it has the outline, the same places are null or left out, and the same lengths enclose its holes. That last check is needed because an outline does not say how a list is cut into blocks.

`OnePassOpener` now opens binary holes, sealed names and JSON in strings. No stored format changed.

`BinaryProgramsTest` holds both paths to the same bytes under random schemas, policies, purposes, amendments, erasures and damage.
It failed under each of seven faults that were planted in the checks for following a program and for opening in one pass.

The first version covered only the benchmark's events. Other histories had more to gain, so these got programs too:

- **Scrubbed events.** The list of what is erased must be the same, and each listed value must be blank.
- **Undeclared fields** of an event about one person, as after a schema gains a field.
- **Maps** whose keys and values are all clear, and of which the policy names no key.

These still take the general path: other maps, JSON in strings, keys that are documents or decoded ids, Protobuf with unknown or reordered fields, one person twice, and over 64 ids and personal places.
An outline keeps 16 programs, so a schema with many independently null personal fields seldom follows one.

## Figures

The time is one thread's CPU for two scans, sealing, cutting, compressing, reading the block and the audit's check, with no key look-up or I/O. Old and new ran in turn in one JVM, four batches at a time, with the node's options.
Each figure is the median of a run's last third. The host was overloaded, so trust only ratios. No cluster was timed, and this code is about half of a migration's CPU.

| events | against 0.3.0, three runs | against the same in JSON |
|---|---|---|
| `bench wide`'s usual, in JSON | 0.90, 0.92, 0.88 | |
| In Avro | 0.90, 0.96, 0.93 | 1.14, 1.16, 1.15 |
| In Protobuf | 0.89, 0.91, 0.92 | 1.27, 1.29, 1.28 |
| In Avro, a tenth of people scrubbed | 0.78, 0.76, 0.77 | 1.16, 1.47, 1.12 |
| The same in Protobuf | 0.79, 0.79, 0.79 | 1.25, 1.63, 1.24 |
| Avro of eight personal fields, one undeclared | 0.67, 0.73, 0.52 | |
| All declared, with a clear map | 0.62, 0.61, 0.32 | |
| All declared, each null at random | 1.04, 1.01, 1.05, and later 1.02, 0.98, 0.95 | |
| Tiny JSON | 0.82, 0.85, 0.86 | |
| JSON with escapes, half with an undeclared field | 0.93, 0.95, 0.95 | |
| JSON in a string | 1.01, 0.95, 1.00 | |
| JSON with 1,000 people | 1.00, 0.99, 0.99 | |

The 0.52 and 0.32 are from a run in which only the old scan was slow, probably since it was not yet compiled. Opening for a consumer takes about 0.87 of what it did for the usual binary events, and 0.72 for those of eight fields.

Each change by itself, in ns an event, from single runs:

| change | events | stage | before | after |
|---|---|---|---|---|
| Following a program | Avro; Protobuf | Scan | 1,019; 1,277 | 798; 954 |
| Writing in one pass | The same | Seal | 1,563; 1,883 | 1,265; 1,481 |
| Opening in one pass | The same | Open | 1,331; 1,566 | 1,224; 1,318 |
| Programs for scrubbed events | The same, scrubbed | Scan | 2,194; 2,365 | 1,136; 1,299 |
| Checking a run of one person's holes once, and smaller savings | Eight fields | Check | 2,049 | 1,935 |

## What failed

- **Searching less while programs seldom fit** gave 1.00, 1.02 and 1.03 on the random nulls. The commit "Try searching less for binary programs that seldom fit" has it.
- **Decoding JSON's escapes by a switch** in place of a search gave 0.95, 1.11 and 0.99 on JSON in a string.

## What is left

**Both aims are missed:** binary events still cost more than JSON, and most untuned JSON is far from 0.7.

Of Avro's extra time, about half is in the two scans, and most of the rest in cutting. JSON's skeleton is matched without a tape, and its sealer tells the block writer where each scalar lies.
A binary event is still put on a tape, and the block writer parses its header and hashes its ids again. By the profile, those are 5% and 3% of Protobuf's time, so removing them would not close its gap of 28%.
Each message around a personal field is also one more hole to list, write and audit, which only a new stored format would change.

JSON in a string spends half of its time in the two scans, and events of 1,000 people over a third. Neither has a skeleton.

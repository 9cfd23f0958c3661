# estate-3: one erasure killed a Connect sink

**Found by** a tester who moved a Kafka estate as a new user would (a model).

**How it showed.** Debezium's JSON carries its schema in each record, and a `NOT NULL` column is required there. After an erasure it was null, and `JsonConverter` failed the task: "Invalid null value for required STRING field". A replay died, and so did a sink that was caught up.

**Cause.** JSON's placeholder is `null`. `policy check` warned, and the manual said to make the field optional, which history can't do.

**Fix.** As the last step before an open reader gets an event with our marks, `ConnectBlanks` follows the record's own schema. A required field that is null gets its default or its type's empty value, as in Avro. One that lost its name, as an undeclared field does, is added again. The reader library does the same.
Bytes are one zero byte, since a decimal of no bytes is no number. A few of Debezium's strings that sinks parse, such as its timestamps and UUIDs, get a value that parses.

**Not taken.** Empty values as the stored placeholder would be a new format. A scrub, a second migration and the audit also rely on a null being nobody's value, and would take an erased id of 0 for a person.

**Tests.** `ConnectBlanksTest`, `ServedBlanksTest`, and `DraftedPoliciesTest`, where Kafka's own converter reads the erased rows.

**Cost.** An erased event is searched for `"payload"` as it is served, and is parsed once more if it has that. Other events cost a look at their last header.
As in Avro, only `shredlog-erased` tells an erased 0 from a real one, so a sink that upserts by a sealed id merges the erased rows.

**Left as it is.** A field whose blanks would be over 64 times their event's size stays null. So does Connect's JSON inside a string, for which `policy check` still warns.

## A key that is erased whole has no fix

It was a known issue that such a key reads as null. That is what the manual promises for every erased key, in any format, and no other answer is both safe and of use:

| what could be served | why not |
|---|---|
| The key with its own schema and an empty payload | `owns: key` makes every byte the person's. A schema has free text in its names, defaults and docs, so keeping it would keep what an erasure has promised to destroy. Keys that are erased already have no schema to give back. |
| One fixed key, such as an empty string with its schema | A sink that needs keys reads fields of the table's key struct, and fails on this as it does on null. It would also break programs that follow the manual, and look for null. |
| The schema of a living neighbour's key | It is that person's, and a stream can mix tables, or have nobody left. |

A policy that owns only paths under `key:$.payload` gives sinks a whole key. So `policy check` now warns of a Connect key that would turn null, and the manual says what to own instead.
`ServedBlanksTest.aConnectKeyKeepsItsSchemaUnlessThatIsPersonal` holds both answers, in place of the expected failure, and `ConnectKeysTest` the warning.

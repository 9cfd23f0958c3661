# guilds-1: kafka-python's deserializer is handed a record that nobody sent (partly open)

**What users can meet.** If kafka-python asks for the end of a partition that has only filtered or aborted events, it hands its deserializers a null record. Make them accept `None`. The record is never delivered.

**Found by** the tester of clients and connectors (a model).

**How it shows.** A consumer with the usual `value_deserializer` for JSON stops with an `AttributeError` when all that is left in a partition is filtered out or aborted.

**Cause.** kafka-python 2.0 fails on an answer whose batches have no record, and delivers markers as events. So it is moved to the end by a blank record that lies before its position. It drops that record, but only after deserializing it.

**Fix.** The record that moves it is now a copy of an earlier event that this consumer may read: the last one sent or, under a new leader, the partition's first. Any deserializer takes that. If the partition has none, the consumer is left where it is, unless it has asked for the end on that connection.

| weighed, and dropped | why |
|---|---|
| Always sending nothing | A program that reads up to the end would wait for ever. |
| A value such as `0` or `null` | It suits only JSON and text, and would break deserializers of Avro that accept `None`. |

**Test.** `FilteredStartTest.kafkaPythonsDeserializerIsHandedOnlyItsOwnEvents`.

**Cost.** Each move sends one event again, and a new leader may search history for it. In a partition with no event for the consumer, a program that waits for `position()` to reach `highwater()` must call `end_offsets()`.

**Still open.** One that asks for the end of such a partition gets the blank record. In kafka-python 2.0.2's `fetcher.py`, an answer moves the position in only two ways. One is a batch: each of its records is deserialized, and an answer with none raises `IndexError`. The other is `OFFSET_OUT_OF_RANGE`, which raises if the consumer has no reset policy, and otherwise sends it to the start, or past events that have come meanwhile. So with a true end it must wait for ever or be handed a record that nobody sent. Giving it the start as the end would avoid both, but is itself a wrong answer to whatever measures lag.

`testing/bugs/kafka-protocol/guilds-1.py` shows it, after checking the mended cases: a filtered tail, an aborted one, and a restart at each.

# guilds-1: kafka-python's deserializer is handed a record that nobody sent (open)

**Found by** the tester of clients and connectors (a model).

**How it shows.** A consumer with the usual `value_deserializer` for JSON stops with an `AttributeError` when all that is left in a partition is filtered out or aborted.

**Cause.** kafka-python 2.0 fails on an answer whose batches have no record, and delivers markers as events. So it is moved to the end by a blank record that lies before its position. It drops that record, but only after deserializing it.

**Not yet tried.** Sending nothing leaves a consumer that reads up to the end waiting for ever. A value such as `null` would suit only JSON. Sending a real earlier event in place of the blank one would suit every deserializer, where the partition still has one for that consumer.

**Test.** `testing/bugs/kafka-protocol/guilds-1.py`.

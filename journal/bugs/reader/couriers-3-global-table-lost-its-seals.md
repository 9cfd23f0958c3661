# couriers-3: a Streams `GlobalKTable` gave living people's values as nulls

**Found by** the tester of clients and connectors (a model), on real processes.

**How it showed.** After its cutover, a job with `OpeningDeserializer` joined against a null name for each restored customer, with no mark.

**Cause.** Streams restores a store without the records' headers. Version 4.4 then reads it through the method that takes headers, so the deserializer's refusal of the other method didn't apply, and the value passed for plaintext.

**Fix.** The deserializer throws if its caller is a store that keeps no headers, and the stream has a policy and a `sealed` consumer. The message names two ways on: `dsl.store.format=HEADERS`, or an `open` consumer. Each gave both names with Streams 4.4.

**Test.** `SealedReaderTest.aStoreWithoutHeadersIsRefusedOnlyOnAStreamThatIsServedSealed`.

**Cost.** A look at the stack for each record, and up to ten calls a second for each such store. It depends on the names of Streams' classes.

**Not taken.** The arguments can't tell: a plaintext record with a null and no headers has the same ones. Refusing every store would break jobs whose changelogs hold opened values.

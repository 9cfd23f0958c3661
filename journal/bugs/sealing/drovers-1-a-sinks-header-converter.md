# drovers-1: an erasure stops a sink that reads its headers as Connect's JSON

**What users can meet.** An erased person's event stops a Connect sink whose `header.converter` is `JsonConverter` with schemas. Use the default converter for headers.

**Found by** the tester of clients and connectors (a model).

**How it shows.** A sink has `header.converter=JsonConverter`, with schemas on. Its task fails at an erased person's event, and at each restart. The default header converter reads them all.

**Cause.** Connect converts every header before any transform. That converter takes only an object with `schema` and `payload`, and `shredlog-erased` is a list.

**Why it is open.** No value is both. Programs that follow the manual parse the list, and the node can't tell which converter a client has. Without the header, nothing would tell an erased 0 from a real one.

A declaration that has one consumer served the header in Connect's form was weighed, and not built. It would add a form of page to the fetch path and a habit to the metadata, and the sink would still stop until its operator changed a setting, as now.

**Test.** `testing/bugs/sealing/drovers-1.py`, which is expected to fail.

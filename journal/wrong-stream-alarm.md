# Finding a consumer on the wrong stream

A node routes each fetch by its own copy of the metadata. If that copy is stale, or the router is
wrong, a moved consumer goes on reading the old stream, and one that should read `sealed` gets
plaintext. Nothing noticed: the audit compares the streams, not who reads them.

| option | verdict |
|---|---|
| The router checks its own answer. | It shares both faults. |
| Each leader compares what it sent with metadata that it asks for. | A stale node would be trusted to notice that it is stale. |
| Nodes report what they sent, and the controller compares. | Chosen. It costs one call to each node every 3 s during a migration, and a map update for each batch sent. The cost was not measured. |

Nodes keep the last time for each source, not just the last source, so one wrong read among right
ones is still found. A read is judged only if the consumer's row had been unchanged for 10 s before
it, and still is. Comparing the row's value would not do: a cutover and a rollback between two rounds
leave it equal, and would make the right reads in between look wrong.

In simulation, a frozen router and a single misrouted read are each reported within 35 s. Quick moves
back and forth, and a leader's power cut, raise nothing.

From the marker on, both streams are the same stored events. There the record holds the generation
that the fetch was routed to; below it, the generation that the page was read from.

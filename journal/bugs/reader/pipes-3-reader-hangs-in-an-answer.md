# pipes-3: the reader library hung for good if its node was cut off in the middle of an answer

**Found by** the tester of clients and connectors (a model).

**Cause.** The JDK's timeout for a request ends when the answer's headers have come.

**Fix.** The deadline covers the whole exchange, which is then cancelled. The command and the registry's client already had such a deadline.

**Test.** `HttpLenderTest`.

**Cost.** None.

# operations-2: a `sealed` consumer's archive kept an erased person readable

**Found by** the reviewer of operations (a model).

**How it showed.** After a second migration made the phone personal, its owner's receipt named no consumer, though an archive had it in the clear.

**Cause.** Receipts went by what a consumer is served now.

**Fix.** `Recipients` counts a consumer that any cutover has moved, which covers earlier releases' migrations too. It also remembers one that is declared `sealed`, removed, or whose stream is deleted. `consumer purged` ends that.

**Test.** `ErasureTopicTest.aReceiptNamesWhoeverWasOnceServedMoreUntilThatIsPurged`.

**Cost.** Two tables, and a step for operators. A consumer that never read anything is named too. Those that earlier releases removed are not known.

# sweep-1 to sweep-3: checks that had lost their grip

**Found by** a model that ran the whole suite, and read the tests that others had changed. None is a fault of the servers.

| id | how it showed | cause | fix |
|---|---|---|---|
| sweep-1 | `TransactionModelTest` no longer caught its planted late batch. | It relied on one seed, and a change to the pace of keys' records or leases may shift every schedule. Of seeds 1 to 8, five caught it. | One test delivers the batch by design, with and without the defence. Another demands that the four seeds of the real test reach it too. |
| sweep-2 | `ReceiptsTest` refused the right event. | To read back side by side, the benchmark used a receipt up before it compared the event. | It compares first. That costs one more lock for each event, outside the timed part. |
| sweep-3 | By reading. | The history's last look at alarms waited for `late-writes` to end, which gave every other alarm up to 33 s more. | It looks for the others before that wait too. |

For sweep-1, another seed would have passed until the next change of timing. We first suspected that a new defence for kafkajs hid the planted fault, but the other seeds ruled that out.

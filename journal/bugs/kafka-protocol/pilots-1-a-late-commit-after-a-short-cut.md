# pilots-1: a late commit replaces later ones after a short cut (open in part)

**Found by** the tester of clients and connectors (a model), once in three cuts. Two raw connections then showed it every time.

**How it showed.** A Java consumer with a time limit of 3 s was cut off for 4 s while it committed offset 20. It reconnected and committed 100. At 7 s the group's offset fell to 20.

**Cause.** The client's kernel delivered the first commit on the abandoned connection. A request is doubted only after 7 s of silence, and the member's generation was still right.

**Fix, for members.** A member has one connection to its coordinator. So for 15 s after it commits on a newer one, a commit on an older one is refused (`LateCommits`). A shorter silence was not tried: any limit leaves a gap for a client with a shorter one.

**What stays.** A consumer that picks its own partitions has no member id. Going by its client id was weighed: two live processes may share that, and the older would then never commit. Hanging up on it instead is untried.

**Cost.** One lookup for each commit, and at most 50,000 entries.

**Test.** `OvertakenCommitTest`. `LateCommitsTest.soIsThatOfAConsumerThatIsNoMember` is expected to fail.

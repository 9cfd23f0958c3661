# relays-5: a Protobuf id between two damaged places named nobody, though the manual said otherwise

**Found by** the tester of clients and imports (a model), on real processes.

**How it showed.** An event had a damaged inner message, then the id, and then a cut-off end. The old stream still showed that person after their key was destroyed.

**Cause.** What is read after damage is dropped if the message around it fails too, [so that noise names nobody](hunch-132-id-after-protobuf-damage.md). The manual left that out.

**A limit, which the manual states** in its table of an erasure's states. No reading is right for every such event:

1. Protobuf has no delimiters, so after a wrong length only the lengths that follow say where a field starts. If the message also fails at its end, nothing confirms them.
2. So the same bytes are a person's id in one producer's event, and part of another person's string in another's.
3. To read them as an id would take the second event with a stranger's erasure, which can't be undone. Not to read them only delays the first's.

No answer is false meanwhile. Such an event is a finding, or is quarantined, and either keeps erasures short of `erased`.

**Test.** `BadBinaryTest.whatFollowsALengthThatIsTooShortNamesNobody` has the rule. The finder's script asks for more than is promised, and is not kept.

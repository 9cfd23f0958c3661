# relays-5: a Protobuf id between two damaged places named nobody, though the manual said otherwise

**Found by** the tester of clients and imports (a model), on real processes.

**How it showed.** An event had a damaged inner message, then the id, and then a cut-off end. The old stream still showed that person after their key was destroyed.

**Cause.** What is read after damage is dropped if the message around it fails too, [so that noise names nobody](bug-hunch-132-id-after-protobuf-damage.md). The manual left that out.

**Fix.** The manual now says so, and the code is unchanged. Such an event is quarantined, and erasures wait for that key.

**Test.** `BadBinaryTest.whatFollowsALengthThatIsTooShortNamesNobody` has the rule. The finder's script still fails.

# hunch-132: a damaged Protobuf event showed an erased person whose id came after the damage

**Found by** a tester (a model), from reading, and shown by the fixer of sealing (a model).

**How it showed.** An event had a name, one string of bad UTF-8, and then the id. It named nobody, so the old stream still served it after that person's erasure, and it was sealed under the quarantine key alone.

**Cause.** The scan stopped at the first damage, though the length of a string, message, map entry or packed list says where the next field starts.

**Fix.** The scan goes on from there, up to 1,000 times an event. If the message around it then fails too, that length was likely wrong, and what was read since is dropped, so that noise names nobody. This starts at the switch to 0.3.0, since a node of 0.2.0 would audit the further key as a mismatch.

**Not taken.** Avro has no such lengths, and nor has the rest of the very message that is damaged. Guessing where a field starts would let a stranger's erasure take the event, and withholding every such event would hide living people's.
It is quarantined like any event with no readable id, and erasures wait at `key-destroyed` for that key.

**Tests.** `BadBinaryTest.anIdAfterADamagedPartOfProtobufStillNamesItsPerson` and `whatFollowsALengthThatIsTooShortNamesNobody`.

Of 20,289 generated events that one or two random bytes had damaged, 19,262 now name all of their people, and 13,699 did before.

**Cost.** 75 of those newly name someone whom the sound event did not, and so go with that erasure too. Such an event that 0.2.0 sealed lacks an owner's key, so the search after the upgrade finds it, and its stream is migrated again.

# seals-3: after withdrawing a purpose, a customer could write no Avro or Protobuf event

**Found by** the tester of sealing (a model), on real processes.

**How it showed.** Under `late_writes: refuse`, her order was refused though the purpose's `bool` was unset, or its list empty.

**Cause.** Those formats can't leave such a field out, so it is always a hole. Any hole under an erased key counted as a lost value.

**Fix.** A hole that is its blank already doesn't count, for the refusal or for the `late-writes` alarm.

**Test.** `LateRecordsTest`.

**Cost.** An event with an erased key has its holes looked at once more.

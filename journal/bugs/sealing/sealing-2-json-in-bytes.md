# sealing-2: JSON in a field of bytes stayed clear, while the check called it sealed

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** With `clear: [$.payload.**]` and `owns: ["$.payload{}.email"]`, an address in Avro bytes was served after `erased`.

**Cause.** `Walk.string` looked only into strings, and gave anything else the enclosing rule. The check followed the rules down a survey that showed such bytes as a string, and never asked the sealer.

**Fix.** `{}` enters bytes. Fixed bytes, an object, a list and twice-encoded JSON at such a place are not clear.
The survey now counts, for each field, the values that the sealer's own plan puts in a hole or leaves, and the check reports those that differ from the field's rule.

**Tests.** `EmbeddedJsonTest` and `CheckedByThePlanTest`.

**Cost.** A check names every hole of every event, which slows it by an amount that was not measured. Ranges that 0.2.0 sealed with such values show as mismatches until they are redone. Streams that it finished are amend-4.

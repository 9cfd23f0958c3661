# sealing-16: a top-level Avro `"bytes"` from Confluent's serializers counted as damaged

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** A key of that schema got `INVALID_RECORD`. One whose first byte happened to be the length of the rest named someone else.

**Cause.** Those serializers write such a value with no length, against Avro's specification.

**Fix.** A whole value of plain bytes that doesn't start with its own length is all content, and is erased to nothing. One that does may be either, so as a key it names its person both ways, and an erasure or a hold of either name applies.

**Not taken.** Always taking the whole payload would rename everyone whose producer follows the specification, which 0.2.0 read rightly. Unlike sealing-9, sealing under both names is safe here, since the wrong one is the right one with a byte more or less, and not another small number.
That isn't so for a decimal, which therefore still needs its length.

**Tests.** `FramedEventsTest.aKeyOfAvroBytesNamesItsPersonWithALengthOrWithout` and `aValueOfAvroBytesWithNoLengthIsSealedWholeOrByTheJsonInIt`.

**Cost.** A person whose key has a length gets two keys, from the switch to 0.3.0. A range of such keys that was sealed before the switch, and is audited after it, is a mismatch that a redo clears.

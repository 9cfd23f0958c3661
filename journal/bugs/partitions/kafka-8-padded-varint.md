# kafka-8: a record that Java can't parse was acknowledged

**Found by** the reviewer of the Kafka protocol (a model).

**How it showed.** A value's length was padded to six bytes. Every `poll` of a Java consumer at that offset threw.

**Cause.** We read up to ten bytes for any number, and served a record's body as it came.

**Fix.** Decoding gives every length and count in a body its shortest form. So such a record is served readably, those already stored included.

**Not taken.** Refusing it, as Kafka does, would leave the stored ones unreadable, and sealing-14 as it was.

**Tests.** `WindowsTest.paddedLengthsAreReadAsTheShortest`.

**Cost.** One flag for each number of several bytes.

# The sealed form: holes, and one editor for every direction

**Problem.** Three paths must agree byte for byte, or the audit raises false mismatches: opening a sealed event, masking its plaintext, and either of those after a scrub has already masked it once.

| option | for | against |
|---|---|---|
| Encrypt the whole value | No parser | Erasing a buyer loses the seller, and `sealed` readers get nothing. |
| Parse to a tree, put ciphertext in the fields, print it again | Simple | Changes spacing, escapes and numbers; base64 adds a third; one cipher set-up for each field. |
| Cut byte spans out, and keep one envelope a person in a header | Exact bytes; the stored form is the redacted form | Needs the position of every span. |

**Choice.** The third. Sealing, masking and opening all write through one class, `Editor`. A property test runs 3,000 random policies against 30,000 events and compares all the paths under growing erasures.

- **A null, and a name that is its own placeholder, are never sealed and never ids.** So a masked event attributes like its original, and scrubbed history needs no private notes.
  Removing an undeclared member altogether was the alternative; it would have meant repairing commas.
- **Erased paths are worked out when someone is erased**, not stored. Measured here, with 7% of people erased that adds about 140 ns to the average event's opening. Paths show every sealed name as its
  placeholder, since a living person's name in one could not be erased later.
- **One nonce a record, counting up from a random start for each batch.** A random nonce for each envelope is 12 bytes that don't compress, and took 170 ns to draw in earlier measurements.
- **Key ids use SipHash-128.** HMAC-SHA-256 took 300 ns in earlier measurements, for each person in each event.
- **With more than eight people, envelopes are bound to a digest** of the clear part. Otherwise the cost would be people times bytes.

**What failed.** The first version also bound envelopes to the record key. Kafka shows a value's deserializer the headers but never the key, so the reader library's deserializer could not have opened any keyed record.
The key is now left out. Someone who can rewrite a disk could swap record keys, as they could already swap offsets.

**Cost.** Measured here on the main job's traffic at zstd level 1: 240 bytes an event as plaintext, and 432 sealed, of which 212 are ciphertext and tags.

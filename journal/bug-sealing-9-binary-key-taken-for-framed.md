# sealing-9: a binary key that starts with a zero was taken for a framed one

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** Under `type: schema` and `id: key`, the long 25198593 was sealed as person 8192 of some other topic's key schema. Other such keys were refused.

**Cause.** Each key was judged by its first five bytes, and no policy could say that keys are not framed, unless they were numbers or UUIDs.

**Fix.** `as: bytes` says so. A draft writes it, or the number's form, when some keys are binary and not framed, and doubts keys of which only some decode. The check fails on those, and a strict one on any unframed binary key. A second migration may add it.

**Not taken.** Naming a key in hexadecimal whenever it doesn't decode would lose framed keys whose schema has yet to arrive. Sealing under both readings lets one person's erasure destroy the other's values.

**Tests.** `FramedEventsTest.aKeyThatIsReadAsBytesIsNeverTakenForAFramedOne`, and `FramedDraftTest`.

**Cost.** A policy with it needs 0.3.0 on every node.

**Still open.** A policy that is written without `as`, and never checked, still misreads such keys, so the original case still shows. The eight bytes of that long are exactly those of a valid framed key, which the manual promises to decode: no reading of one key is right for both.

# sealing-4: a damaged event escaped the quarantine key

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** An event with a repeated member had a seller's phone and no id for them. It was sealed under the buyer alone, and was served after the seller was `erased`.

**Cause.** `DamagedEventSearch` looked for hidden people only if something had been repaired. Avro and Protobuf with two ids of one rank were not looked at.

**Fix.** Ownerless and undeclared values count in every damaged event, and so do holes past the limit. An event is taken for a splice if it gives a type twice, has lost text between an id and a later personal value, or has lost text and a further member named like an id.

**Tests.** The new rows of `DamagedEventsTest`, and `FramedEventsTest.aMessageWithTwoIdsForOnePersonMayHideAnother`.

**Cost.** More damaged events need an operator, such as one with a stray quote before another personal field. A splice that leaves valid JSON, or only repeats a personal member, still can't be seen.

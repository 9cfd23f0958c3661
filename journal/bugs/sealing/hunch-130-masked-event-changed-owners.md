# hunch-130: a scrubbed event was attributed otherwise than its original

**Found by** a fuzz run of a tester (a model), and shown by the fixer of sealing (a model).

**How it showed.** After one person was scrubbed from an event, sealing it gave a living person's value to someone else, or took the event for damaged, so that all of it went with the erased person. The audit also reported mismatches that were none.

| cause | fix |
|---|---|
| Wildcards match by name, so the erased keys of two maps matched if they had one position. | An erased name matches no other. What is under it still counts as its erased owner's, for a later policy. |
| Two entries of an Avro or Protobuf map can have one path. The living one's key was taken for the erased one, which gave a role two ids. | Only a placeholder can be an erased name. |
| A lesser id that is given twice was harmless after the id that outranked it, and was damage once that was erased. | An erased id outranks them wherever it is met. In a masked event, two ids are damage only if their role still owns something. |
| A Protobuf id that was given twice, once empty, did not read as erased, since the empty one stays. | It does if its path is listed. |
| An empty value with no id was sealed only while its role had an id in a hole, and an erased id was no hole. | It counts as the hole that it was. |

**Tests.** `MaskedEventsTest`, whose property takes random policies and events in all three formats through one erasure after another. A longer run left only [hunch-131](hunch-131-erased-key-linked-another.md).

**Cost.** A look-up for each placeholder name of a masked event. What an earlier release dropped in this way is gone.

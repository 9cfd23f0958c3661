# sealing-5: one stored event stopped every node that read it

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** An event had a clear name of 200,000 characters above 10,000 undeclared members. Once its person was erased, each leader in turn ran out of memory.

**Cause.** `shredlog-erased` repeated the name in each of 20,000 paths.

**Fix.** A step of over 72 bytes is written as its placeholder if it would pass 64 KiB when repeated for each value of the stored document, or if the path leads into a string. That count is the same in the plaintext, the scrubbed and the sealed event, so all three give the same header. Readers of the header already took a placeholder for any step.

**Not taken.** Calling the event too complex changes its owners. The nearest enclosing path hides which ids are erased. A fixed limit of 256 bytes a name still allows a header of 64 MB, and a limit on the whole header depends on who was erased first.

**Tests.** `LongNamesTest`.

**Cost.** One more pass over a document's tape when paths are written.

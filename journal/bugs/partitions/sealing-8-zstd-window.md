# sealing-8: a zstd batch was acknowledged that nothing could read

**Found by** the reviewer of sealing, formats and drafts (a model).

**How it showed.** A frame of 3 MB that asked for a window of over 2 GiB stopped every consumer of its partition.

**Cause.** An append decodes in one call, which takes any window. A large stored batch is read as a stream, which doesn't.

**Fix.** A batch with a frame whose window is over 128 MiB is encoded again on append. One that is already stored is decoded whole.

**Tests.** `WindowsTest.aZstdFrameIsReadWhateverWindowItAsksFor`.

**Cost.** A walk over the headers of a zstd batch's frames and blocks, on append and for each window of a large one.

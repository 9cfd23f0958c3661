# Not reading the last backup

**Problem.** An incremental backup reads every chunk that it would share, and copies afresh from the first bad one. At 9 billion events that is an estimated 3.2 TB each time.
The aim was to stop reading, with no weaker check. **No such check exists:** a stored checksum, length or date stays right while the bytes under it rot.

| option | finds | verdict |
|---|---|---|
| Read everything | Any damage | Still the default. |
| List names and lengths | Lost and truncated chunks | Not built. It misses a replaced chunk. |
| Have S3 keep a SHA-256 | Replaced ones too | Not built. Uploads avoid S3's newer checksums, which many compatible servers reject. |
| **Compare the ETag with the name and MD5 that the upload left in the object's metadata** | The same | `--trust-store`. One HEAD a chunk, and no change to the manifest. |

Whatever the store doesn't vouch for is read: a folder, a chunk from an earlier release, or one whose ETag is not its MD5. `backup verify` and restores always read.

On SeaweedFS, a whole object was vouched for and a missing one was not. With eight bytes of its volume file overwritten, the object was still vouched for, and a read gave the wrong bytes. So trust can't be the default.

In the simulator, a second backup that trusts the store reads no chunk. It has not been timed.

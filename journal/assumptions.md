# What the code assumes of others, and what their sources say

Each assumption was read against the source named. "Run" means that a test or a trial with the real thing showed it too. Apache Kafka, librdkafka,
libsodium and Bouncy Castle were read in public copies of their source, not always at the release that we use.

## Mismatches

| we assumed | the source says | result | now |
|---|---|---|---|
| A sequence that was written means the same events. | kafkajs 2.2.4 `sendMessages.js` rewinds the sequence after any failure, and its next send takes it. | **An acknowledged event was lost.** | The repeat is compared with the stored events. Run. |
| A consumer reaches the end when it has every event. | librdkafka's fetcher reports the end only if its offset equals the last stable offset. | `kcat -e` ran for ever behind unwanted events. Run. | Such a reader is given its own offset as the last stable one. |
| Every event has a timestamp. | -1 is legal, and Kafka's `LogSegment` then goes by the file's time. | Retention by time deleted it within seconds. | Refused on such streams. |
| An upload needs no digest. | S3's Object Lock guide demands one. | No backup to a locked bucket. | `Content-MD5` is sent. Tested against a mock only. |
| After a failed sync, stopping is enough. | The pages are marked clean (Rebello and others, 2020; abstract). | The next process could read them back, sync, and vouch for them. | The file is evicted before the node stops. No failing device was tried. |
| A renamed file keeps its name. | Only once its folder is synced (`fsync(2)`). | A power cut could lose a new cluster's secrets or data folder. | Synced. |
| `Files.exists` is false only for an absent file. | It is also false on any error. | A failing disk could look like a new one. | The error is thrown. |
| Files vanish only all together. | Nothing promises that. | **A replica whose folder or log was deleted elected a stale one, and lost acknowledged events.** Run. | It doesn't count until it has caught up. |
| `CLOCK_BOOTTIME` counts every pause. | It counts suspension, but QEMU stops `kvm-clock` while a guest is paused (its `kvmclock` commit, and a thread on its list). | A resumed node has up to 5 s of lease left. | No clock in the guest can tell, so it asks another machine's ([known-12](bugs/cluster/known-12-paused-machines.md)). |
| A key's nonces never run out. | NIST SP 800-38D 8.3 allows 2^32 uses of a key with random nonces. | One person would need 2^32 envelopes, and a collision is then about 2^-33 likely. | **Not counted.** The threat model says so. |

### Reused sequences

| option | |
|---|---|
| Keep a digest of each batch in its log entry | It would outlive an erasure, and confirm a guess at the erased values. |
| Tell repeats by timestamp | kafkajs draws them anew for each try, and two sends can share one. |
| Write the second batch too | The first comes again under a later sequence, and is stored twice. |
| Read the stored events back, and refuse other ones retriably | Chosen. The first send's retry is then recognised, and the second follows it. |

Twelve idempotent kafkajs producers, each with four sends in flight, wrote for 70 s to three local nodes that were killed in turn, six times. Without the
comparison, 14 of 222,455 acknowledged events were lost and 14 others stored twice. With it (256bea4), none of 295,662 was either, though each killed
node also had a partition's folder deleted. Each was one run.

Only producers that ask for their id with a version below 3 pay for this, by a bit in the id. Later versions start a new epoch instead of reusing a sequence.

Two faults of kafkajs are beyond a server. Its retry chooses new partitions for events with no key, which stores them twice. And it leaves out any node that
answered the first try, so events for a partition that has just moved there are never sent. Both were read in its source, and not run.

## What held

| assumption | source |
|---|---|
| Five batches are remembered, and sequences wrap to 0 after 2^31-1. | Kafka's `ProducerStateEntry` and `ProducerAppendInfo`. kafkajs wraps one early, and is then refused. |
| A leader epoch may stand still, as ours does after a recovery. | Java's `Metadata` takes an equal epoch. It ignores a lower one, so clients must restart after a takeover. |
| An empty fetch below the high watermark moves nobody. | kafkajs `runner.js` moves on only if the reply had events, all before its offset. We cut each batch at that offset. |
| Old clients can't take an empty batch; a fetch error must be one that they expect. | kafka-python 2.0.2 `fetcher.py` |
| LZ4 blocks are independent. | kafka-python `codec.py`; run with the others |
| A bad tag gives -1 and no plaintext. | libsodium's AES-GCM overwrites the output. We decrypt into a stage, and copy only on success. |
| No nonce is drawn twice. | Each sealing draws from `getentropy`, which keeps no state that a fork could copy. A keyring page's fixed nonce has a key that is used once. |
| Shares are Shamir's, with fresh coefficients. | Bouncy Castle's `ShamirSecretSplitter.resplit`; run against FIPS 197's products |
| An object appears whole, and is listed at once. | S3's consistency model. Objects are a few megabytes, so there is no multipart upload, and listings are paged. |
| Versioning and Object Lock can't keep a revoked backup alive. | We delete nothing there. Revoking destroys the secret that its events are encrypted under. |
| A write may tear anywhere. | Nothing relies on sectors: every entry and frame has a checksum. |
| Eviction is only advice. | `posix_fadvise(2)`. Apart from a failed sync, only speed depends on it. |

The other error codes' effects come from earlier trials of each client against a mock broker, and were not repeated.

# trails-9: appends that waited for keys held up all others

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** In simulation the key shards lost their majority, and twenty connections each sent a new person. An append for a known person was then unanswered after 3 s. Beside three, it was stored.
A later lead was the same bug: one huge append that waits for keys kept large events from being read.

**Cause.** A request kept at least 256 KiB of the sealing room while it waited up to 5 s for a key. That room is a 32nd of the node's memory, so 8 requests fill it in the simulator, and by that sum 256 at 2,048 MB. A huge one kept `LARGE_EVENTS` too.

**Fix.** Once some look-up has taken half a second and the room is wanted, `KeyWaits` has the waiting requests drop their decoded events and leave. A huge one leaves whether or not the room is wanted.
Each is prepared again when its keys have come, and doesn't leave a second time. If they don't come, its plaintext batches still go on, as before.

| weighed | why not |
|---|---|
| Leave at every wait | Every request with a new person would be scanned twice. |
| Leave after one's own half second | Each roomful of requests would cost that time again. |
| A share for plaintext | It doesn't help known people. |
| Refuse at once while a shard is silent | With `acks=0`, a change of the shard's leader would lose events. |

**What frees each wait.** A request that has left holds only its own bytes, and waits for its look-up, which ends within 5 s as it did. It then queues for the sealing room like a new request. Nothing waits for `AWAITED_KEYS`.

**The limit that remains.** A look-up can't be called off, so its people are counted in `AWAITED_KEYS`, at 192 bytes each and 4 KiB a request. With 2,048 MB that is up to 30,000 small requests, or 700,000 people. A request that doesn't fit waits in the sealing room as before.

**Tests.** `SealingRoomTest`, with 20 and 400 waiting requests, and `SlowKeysTest`, for order, `known_ids`, plaintext in the same request and a huge append. All six failed when no request could leave.

**Cost.** While one shard is slow and the room is wanted, a request that looks keys up in any shard is decoded and scanned twice. Other appends can still be delayed by about half a second. The effect on speed was not measured.

# hunch-170: a stream that was made again as sealed came back as plaintext

**Found by** a reader of the code (a model) as a lead, and shown by the fixer of restores (a model), in the simulator.

**How it showed.** A plaintext stream was backed up, deleted, and made again with a policy. After a takeover the stream of that name had no policy, so it stored its producers' events in the clear. Likewise an impersonal stream that was made again as personal came back as impersonal, and no erasure waited for it.

**Cause.** The ledger follows a stream by its id, and producers by its name.

**Fix.** The ledger notes the namesake of a deleted stream that some backup has with no policy. A restore treats the namesake's policy as a later one, unless the stream has had one of its own, and takes its classification if that is stricter.

**Not taken.** Refusing the stream, since a backup is how a deletion by mistake is undone. Giving a sealed stream its namesake's policy, which could make clear what the old one sealed. Noting the policy as the stream's own, which would make erasures wait for an impersonal backup.

**Test.** `RemadeStreamsTest`.

**Cost.** A note in the ledger. A running drill of the deleted stream stops until it is restored again. After a takeover, old events that don't fit the new policy are findings.

**Not covered.** `stream create` does not wait for the note, so log nodes that are lost within about a second of it, or while the keepers are away, leave none.

# last-3, lead-14: `quarantine destroy` and `--override-holds` took events that an amendment had attributed

**Found by** the tester of the last fixes (a model), on real processes. A reviewer of the known issues (a model) showed lead-14 there too, and saw that both share a cause with the second case of [heirs-5](../backup/heirs-5-destroyed-events-that-an-amendment-lists.md).

**How it showed.**

- last-3: `person export` found a held person's event, but `quarantine destroy --override-holds` destroyed it, and `stream delete --override-holds` deleted it. With no hold, `destroy` took a living person's event unasked.
- lead-14: an event that an amendment had made wholly clear was null in the cluster after `destroy`, and readable in its backup.

**Cause.** After an amendment, an event is stored as nobody's while the policy says whose it is. The search for held people opened nothing, and so believed the storage. Backups believe the policy.

**Fix.** `HeldEvents` opens the events whose stored form may not show everyone, and scans them by the present policy. Deletion, trimming and retention all use it.

- Those are the quarantined events. Writing the fix showed one more kind, with no quarantine in it: a later policy finds a second person by an id that is sealed as the first's. Her hold stopped nothing, even without the override. So it opens every event under an older generation's policy, from before an amendment that gives fields to another, or in a stream that an earlier release may have sealed wrongly.
- A search that can't get keys is unfinished, and not unreadable, since the override passes the latter. So is one on a partition that has yet to attach the stream's policy.
- `destroy` is refused while a migration would keep more of some event: the policy gives it owners, or leaves more of it clear. The second is judged by comparing what a reader without the grant gets with what it would get under the policy. The way on is `migrate run --again`, and the older backups then go as after any migration. So the key is only ever destroyed when storage, policy and backups agree.

**Not taken.**

- Refusing whenever the policy names someone whose key the event is not under. A person who owns nothing has no key there, even after a migration, so that would never end.
- Carrying "was amended" through a takeover. Old backups would lack it, so every restored stream is searched.
- Sealing such events afresh at the amendment. That is a migration by another name.

**Tests.** `AmendedHoldsTest`, and `DestroyedQuarantineTest.afterATakeoverTooTheKeyStaysUntilSuchAnEventIsSealedAfresh`.

**Cost.** Nothing on appends, fetches or backfills. While someone is held, searches and retention need the keys of the events above. `destroy` needs every partition's leader, and reads an amended or restored stream once. A leader that still runs 0.3.0 searches as that release did. `quarantine list` still opens nothing, so it counts the people that an event named when it was stored.

# Holds and retention

## The problem

Retention, `stream delete` and `quarantine destroy` removed a held person's events. Stopping retention while any hold exists would
fix that, and would let one hold fill every disk. Retention drops a prefix of the log, in whole files, and the log is also the Raft log.

## Options

These were weighed on paper. Only the last was built, so there are no figures to compare.

- **Rewrite each file in place**, as the scrub does. The Raft log could then never be cut past the first held event, and every expired
  entry would leave its 82 bytes of headers for as long as the hold lasts. A migration's range files are named by their digests, and would need a second mechanism.
- **Keep the events in the partition's snapshot.** That puts them in memory, and a held seller may have millions.
- **Copy them to the end of the log** in a command, `Keep`, and then drop the files as before. Raft carries the copy to every replica, and it
  makes no difference whether the events came from the log or from range files.

## The choice

The last. Retention waits during a migration, and a stream with a policy is wholly sealed at all other times. So a copy is always sealed,
and the scrub needs no change. No key is needed to pick the events: envelopes have key ids, and the policy reads the ids that are in
the clear. Envelopes alone would miss a person who is named in an event and owns nothing in it.

Each `Keep` both stores the held events and drops the rest of its offsets, so a leader may die between any two commands. A copy moves again only when its
own file is due. Copying all of them on every pass would have left a dead copy in the log each time, for a whole retention period.

A leader acts on the keepers' list of holds for two seconds at most, and `hold add` waits that out. Putting holds in the lease would save the wait, but
would send every hold to every node whether or not it has anything to expire.

## Timestamps in the future

One event stamped in microseconds kept its file, and so all later ones, for ever. Such an event is now refused. That does nothing for one that
was imported, or stored before retention was turned on, so its file also goes by how long the leader has had it. The same copy could have kept
that one event until its time came, but on a plaintext stream the copy would be out of the scrub's reach.

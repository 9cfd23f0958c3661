# The journal

A page for each design decision: the problem, the options with their numbers, what failed, and why one was chosen.
Each tells of its own time, so a class that it names may since have been renamed. [The manual](../docs) says what holds now. The [bugs](bugs/README.md) have an index of their own.

After adding a page, run `journal/make-index`, and move the page's line from "Unsorted" to its topic.

## Structure and upgrades

- [Layers, names and the manual](layers-and-the-manual.md)
- [Live upgrades only from 0.5.0](live-upgrades-only-from-0.5.0.md)
- [One small runtime under all logic](injected-runtime.md)
- [Tables' owners, smaller packages, and the admin port's server](tables-and-packages.md)
- [Upgrading one node at a time](upgrading.md)
- [What the code assumes of others, and what their sources say](assumptions.md)
- [Which of the manual's warnings were faults](stated-limits.md)

## Replication and disks

- [A disk that slows for ten seconds in forty](a-disk-that-slows.md)
- [A journal without zeros](a-journal-without-zeros.md)
- [A journal written beforehand, and files written behind it](write-behind.md)
- [A Raft of our own](own-raft.md)
- [Deleting in pieces](deleting-in-pieces.md)
- [Disks that ran on where their witnesses couldn't see](hidden-runs.md)
- [Elections for thousands of partitions](election-storms.md)
- [Empty, old and damaged disks](forgetful-disks.md)
- [Keeping read-back times across a restart](read-back-times.md)
- [Keeping the Raft thread off the disk](busy-logs.md)
- [Keeping two foundings of a cluster apart](one-founding.md)
- [One journal for all partitions' syncs](shared-sync.md)
- [One write or two](one-write-or-two.md)
- [Saving what has been deleted](saving-deletions.md)
- [Sharing a slow disk](sharing-a-slow-disk.md)
- [Telling a replaced disk from the present one](disks-have-generations.md)
- [Telling an unfinished write from damage](torn-or-damaged.md)
- [What an append waits for](one-raft-loop.md)

## The cluster and its faults

- [A home zone, and no majority in one](a-home-zone.md)
- [A machine that is slow](slow-machines.md)
- [A node that is unfit to lead](unfit-to-lead.md)
- [Fronts and stores](fronts-and-stores.md)
- [Long links](long-links.md)
- [Metadata as tables with optimistic transactions](metadata-as-tables.md)
- [Placing replicas in cells: not built](cells.md)
- [Replacing a killed leader sooner](quick-fail-over.md)
- [Stalls that outlast a fault](second-stalls.md)
- [Waiting once for a silent node](waiting-once-for-a-silent-node.md)
- [Ways out after a lost majority](recovering-the-controller.md)
- [What grew with the square of the cluster](what-grows-with-the-cluster.md)

## Keys and erasure

- [A ledger of 45 million erasures](ledger-memory.md)
- [A long list is one job](long-lists.md)
- [A shorter storm](a-shorter-storm.md)
- [Erasing a person, and not an id](whole-people.md)
- [Events that are dated in an ended life](events-dated-in-an-ended-life.md)
- [Every node holds every tombstone](tombstones-on-every-node.md)
- [Holds and retention](holds-and-retention.md)
- [How a root is replaced](root-changes.md)
- [Key shards that have lost rows](lost-keys.md)
- [Key tables that only grow, and a wrap that needs no slot](key-tables.md)
- [Keys for bulk work](open-keys.md)
- [Leases, and a barrier that follows the median](leases-and-the-barrier.md)
- [Letting an erased customer come back](returning-customers.md)
- [Look-ups that don't batch, and keys that follow the busy people](busy-people.md)
- [One commit for a new person](one-commit-for-a-new-person.md)
- [One pass for a list of access requests](exporting-lists.md)
- [Purposes: a key for each, with the ledger doing the arithmetic](purposes.md)
- [Recording new keys](recording-new-keys.md)
- [Searching every row](searching-every-row.md)
- [Shares under a KMS](shares-under-a-kms.md)
- [Stand-ins, and repeats that wait](stand-ins-and-repeats.md)
- [Storms, and nodes that are slow to follow them](storms-and-slow-nodes.md)
- [Tallies](tallies.md)
- [The erasure topic is a sealed stream whose people are days](erasure-topic.md)
- [The master key is a puncturable tree](master-key-that-forgets.md)
- [The reader library holds its own lease](reader-lease.md)
- [What a storm stalls](what-a-storm-stalls.md)

## Policies and sealing

- [A JSON scanner of our own](json-scanner.md)
- [Anonymous events, late writes, and two designs that were not built](anonymous-events-and-late-writes.md)
- [Compiled sealing](compiled-sealing.md)
- [Drafting a policy from evidence](drafting-from-evidence.md)
- [One cluster, and two opinions of who `ada` is](letter-case.md)
- [Only an entity with one person takes undeclared values](undeclared-values.md)
- [Programs for Avro and Protobuf](compiled-binary-sealing.md)
- [Recognising an event instead of scanning it](skeletons.md)
- [Saying whose a quarantined event is](assigning-quarantined-events.md)
- [Schemas are rows of the metadata that never change](schemas-in-the-cluster.md)
- [Sealing Avro and Protobuf in place](sealing-avro-and-protobuf.md)
- [Sealing part of a record key, or of a string](ids-in-keys-and-strings.md)
- [The cipher: libsodium through the foreign-function API](cipher.md)
- [The sealed form: holes, and one editor for every direction](sealed-form.md)
- [Whose a damaged event is](damaged-events.md)

## Appends and fetches

- [A consumer that falls behind is no replay](late-readers.md)
- [A fetch waits for memory, so its state is kept together](a-cheaper-fetch.md)
- [A slow beat beside a backfill](a-slow-beat.md)
- [Answering a patient crowd together](answering-together.md)
- [Compressing pages for consumers](compressed-fetches.md)
- [Gathering only when the cores are wanted](gathering-when-wanted.md)
- [Holding appends while a leader is late](holding-late-appends.md)
- [Keeping ciphertext out of the compressor](split-batches.md)
- [Leaving room for appends](leaving-room-for-appends.md)
- [One judge of the disk](one-judge-of-the-disk.md)
- [One loop for fetches, and a quick lane](fetch-lanes.md)
- [Pacing appends once](rounds.md)
- [Reading a batch that is too large to decode](large-batches.md)
- [Reading clocks beside appends](clocks-beside-appends.md)
- [Rounds that follow packets](counting-packets.md)
- [Serving a crowd: phases, pages from memory and cohorts](cohorts.md)
- [Serving hundreds of consumers from one opening of the tail](shared-tail.md)
- [Spreading a crowd's answers](spreading-answers.md)
- [Storing appended batches as templated blocks](live-blocks.md)
- [The aims for appends, one by one](the-aims-for-appends.md)
- [The tail's open pages come from what the leader has just sealed](the-tails-pages.md)
- [What an append waits for](an-appends-waits.md)

## Kafka's features and clients

- [Adding partitions, changing settings and deleting events](looking-after-topics.md)
- [Compacting sealed streams](compaction.md)
- [Consumer groups run on Kafka's own coordinator, over a keyed state](group-coordinator.md)
- [Duplicates and losses that happen inside clients](limits-inside-clients.md)
- [Forgetting producers](forgetting-producers.md)
- [One lasting row for each stream and group](group-origins.md)
- [Only appends overlap on a connection](kafka-listener.md)
- [Transactions](transactions.md)
- [We offer the versions of Kafka 3.8](one-release-of-kafka.md)
- [What an open transaction may hold up](transactions-and-erasures.md)

## Migrations

- [Auditing the seal, and what the audit must cost](auditing-the-seal.md)
- [Finding a consumer on the wrong stream](wrong-stream-alarm.md)
- [How the backfill is divided and replicated](backfill.md)
- [Not throttling an overdue audit](overdue-audits.md)
- [Quick cutovers, and deleting without a stall](cutover-and-deletion.md)
- [Retiring on a proof from each shard](retiring-on-a-proof.md)
- [Scrubbing plaintext as it is sent](scrub-on-sending.md)
- [Values under the wrong person's key](values-under-the-wrong-key.md)
- [What the auditor compares](audit.md)
- [When plaintext is scrubbed](scrub.md)

## A migration's speed

- [A backfill that takes what is left](taking-what-is-left.md)
- [A cheaper backfill, beyond the sealer](a-cheaper-backfill.md)
- [A cheaper event](a-cheaper-event.md)
- [A cutover by the millisecond](a-cutover-by-the-millisecond.md)
- [A cutover in one round trip](a-cutover-in-one-round-trip.md)
- [A cutover that skips the stores](a-cutover-past-the-stores.md)
- [Filling the cores during a backfill](filling-the-cores.md)
- [Keeping bulk work out of appends' pauses](bulk-work-and-pauses.md)
- [Loading whole tables of keys](loading-key-tables.md)
- [Machines that join in mid-backfill](lending-cores.md)
- [One shipment less, and other ways to make history cheaper](one-shipment-less.md)
- [Read-backs, full collections, and the seconds that seal nothing](read-backs-and-full-collections.md)
- [Reading blocks as fast as 0.1.0 read batches: a miss](reading-blocks.md)
- [Reading new files back early](reading-back-early.md)
- [Templated blocks](templated-blocks.md)
- [The backfill's first seconds on two cores](the-backfills-first-seconds.md)
- [The last tenth of a backfill](the-last-tenth.md)
- [The part of the clock that seals nothing](the-part-that-seals-nothing.md)
- [What a cutover waits for](what-a-cutover-waits-for.md)
- [What a short run wastes](what-a-short-run-wastes.md)
- [What binds the main job at `machine` size](what-binds-the-main-job.md)
- [What holds the backfill's rate](what-holds-the-backfills-rate.md)
- [What one event of history costs](cost-of-an-event.md)
- [What the backfill waits for on 99 machines](what-the-backfill-waits-for.md)
- [Where an event of history goes](where-an-event-of-history-goes.md)

## Imports and backups

- [An estate moves as two jobs in the metadata, over one set of clients for each source](moving-an-estate.md)
- [An import vouches for the source's history and for each group's position](vouching-for-an-import.md)
- [Blocks in backups](blocks-in-backups.md)
- [Namesakes never merge](namesakes-never-merge.md)
- [Not reading the last backup](trusting-the-store.md)
- [Partition leaders import with Kafka's own consumer, and check with a second one](importing.md)
- [Restoring from the keepers' metadata](restoring-from-the-keepers.md)
- [Restoring one partition](restoring-one-partition.md)
- [The command moves a backup's bytes, and every chunk is encrypted](backups-through-the-command.md)
- [What a backup is judged by](what-a-backup-is-judged-by.md)
- [What an import may bring back after a takeover](imports-after-a-takeover.md)

## Access and operations

- [A node writes its own JSON log lines](json-logs.md)
- [Logins that applications already have](logins.md)
- [Operators sign on](operators-sign-on.md)
- [Revoking a grant on a node that is cut off](revoking.md)
- [The company's certificate](the-companys-certificate.md)
- [What the console knows](what-the-console-knows.md)

## The JVM and small machines

- [A cold node stalled while its heap was being backed](a-cold-nodes-stall.md)
- [Collection pauses, and memory that is dear the first time](collection-pauses.md)
- [Compiling less](compiling-less.md)
- [One pool for a node's memory](memory-budgets.md)
- [Raft's packets, garbage, and the collectors again](raft-packets-and-garbage.md)
- [Seven servers and their clients on two cores](small-machines.md)
- [The command starts from a cache that the launcher makes on first use](command-start-up.md)
- [The weight of background work on two cores](the-weight-of-background-work.md)
- [What survives a young collection](what-survives.md)
- [Why `small` became slower than 0.1.0](chatter-on-two-cores.md)
- [Why two cores still miss the gate on lag](two-cores-in-0.6.0.md)

## Checks of the promises

- [A hot tier of tests](a-hot-tier.md)
- [A model of people](a-model-of-people.md)
- [Checking the faster paths](checking-the-faster-paths.md)
- [Checks of the fixes after 0.3.0](checks-after-0.3.0.md)
- [Checks of the promises before 0.3.0](checks-before-0.3.0.md)
- [One queue of tests](one-queue-of-tests.md)
- [Seeds and repeated runs before 0.5.0](seeds-before-0.5.0.md)
- [Showing that a simulation reaches what matters](reaching-the-traps.md)
- [Simulating the Kafka listener](simulating-the-listener.md)
- [Tests that were replaced before 0.5.0](tests-replaced-before-0.5.0.md)
- [The earlier bugs' reproducers, before 0.4.0](reproducers-before-0.4.0.md)
- [The leads before 0.5.0](leads-before-0.5.0.md)
- [The recorded history before 0.4.0](checks-before-0.4.0.md)
- [The recorded history before 0.6.0](checks-before-0.6.0.md)
- [The simulator's seeds before 0.4.0](seeds-before-0.4.0.md)
- [Two false alarms in the fault tests](two-false-alarms-in-the-fault-tests.md)
- [What simulation found](simulation-findings.md)
- [What the fixes for 0.5.0 cost the main job](the-cost-of-0.5.0s-fixes.md)
- [What the promise check missed, and its earlier runs](promise-runs.md)
- [What the seeded walks of transactions and tables catch](seeded-walks.md)

## Benchmarks on one machine

- [Clients that aren't the limit](the-benchmarks-clients.md)
- [Making the benchmark say what binds](what-binds-a-run.md)
- [Making the comparison with the peer fair](a-fair-peer.md)
- [Measuring overload](measuring-overload.md)
- [Readers are checked against the seed, record by record](checking-from-the-seed.md)
- [Release 0.2.0's figures on one machine](second-release-figures.md)
- [The baseline](baseline.md)
- [The cost of 0.7.0's fixes](the-cost-of-0.7.0s-fixes.md)
- [The figures of 0.6.0](figures-of-0.6.0.md)
- [The figures of 0.7.0](figures-of-0.7.0.md)
- [The first release's figures](first-release-figures.md)
- [The main job, merge by merge, after 0.5.0](the-main-job-after-0.5.0.md)
- [The peak, against 0.3.0](the-peak-after-0.3.0.md)
- [The whole job on 1,000 node processes](a-thousand-processes.md)
- [Timing what the main job leaves out](going-wide.md)
- [Two regressions since 0.3.0](two-regressions-since-0.3.0.md)
- [What 0.6.0's fixes cost](the-cost-of-0.6.0s-fixes.md)

## Runs on many machines

- [An hour at peak load, and killed leaders](an-hour-at-peak.md)
- [Faults at peak load, on real machines](faults-at-peak-load.md)
- [Following the bottleneck to 300 machines](hundreds-of-machines.md)
- [Getting the stand-in through its gates](the-stand-in.md)
- [Nine hundred machines](nine-hundred-machines.md)
- [Stores on real machines](stores-on-real-machines.md)
- [The curve at 300 machines](the-curve-at-300.md)
- [The first release on many machines](first-release-at-scale.md)
- [The first runs on real machines](real-machines.md)
- [The rack against 0.3.0](the-rack-against-0.3.0.md)
- [The rack and its faults, shortly before release 0.2.0](the-rack-before-0.2.0.md)
- [The rack and the curve, just before release 0.4.0](the-rack-before-0.4.0.md)
- [The stand-in on 128 cores, and through faults](the-stand-in-on-128-cores.md)
- [Three times as much for each core: where we got to](the-rack.md)
- [What a front spends on the live load](what-a-front-spends.md)
- [Where the stand-in's time goes](where-the-stand-ins-time-goes.md)

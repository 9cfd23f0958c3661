# Bugs

Each bug has a page, `COMPONENT/ID-title.md`: who found it, how it showed, the cause, the fix, the test and the cost.
The folder is the component that was chiefly at fault. The word in an id names only the search that found the bug. `journal/make-index` renews the lists below.

| component | covers |
|---|---|
| [`raft`](#raft) | Elections, logs on disk, and telling an old disk; `segment-log` too |
| [`sealing`](#sealing) | Policies, attribution and masking; `formats` and the schemas too |
| [`cluster`](#cluster) | Metadata, placement, users, clocks, health and recoveries; `grant-lease` too |
| [`keeper`](#keeper) | The ledger and the master key |
| [`key-shards`](#key-shards) | People's keys, and their recovery |
| [`erasure`](#erasure) | Requests, holds, receipts and notices: `erasure-api` and `erasure-topic` |
| [`partitions`](#partitions) | Appends, fetches, offsets, retention and compaction |
| [`kafka-protocol`](#kafka-protocol) | The listener, consumer groups and clients' ways; `transactions` too |
| [`migration`](#migration) | Backfill, scrub, amendments, quarantine and retirement |
| [`backup`](#backup) | Backups, drills and takeovers |
| [`import`](#import) | Imports from Kafka |
| [`policy-tools`](#policy-tools) | Drafts and checks of policies |
| [`node`](#node) | The admin API, and the machine under a server: `env` and `env-os` |
| [`console`](#console), [`cli`](#cli), [`reader`](#reader) | The web page, the command and the reader library |
| [`testing`](#testing) | The checks themselves |

## backup

- [A backup's repeated beginning held erasures up for good](backup/a-repeated-beginning-held-erasures-up.md)
- [A replica that missed `key-shard recover` handed out keys that it gave up](backup/leads-of-recoveries-and-takeovers.md)
- [admitted-13: a backup failed if a migration began during it](backup/admitted-13-backup-overtaken.md)
- [amend-1, amend-8: a backup after an amendment lost what the amendment meant for earlier events](backup/amend-1-backup-after-amendment.md)
- [amend-8: a restored cluster's filter missed the events of an amended type](backup/amend-8-restored-types.md)
- [amend-9: a takeover forgot assignments](backup/amend-9-takeover-forgets-assignments.md)
- [annals-3: the manual didn't say that any second migration outdates backups](backup/annals-3-same-policy-outdates-backups.md)
- [beadles-5: on an open cluster, a takeover can turn a `sealed` consumer into an open one](backup/beadles-5-declared-both-ways.md)
- [bequests-2: a takeover served plaintext to a sealed consumer of a stream that was made again](backup/bequests-2-namesake-undeclared-a-sealed-consumer.md)
- [bequests-3: a takeover sealed a later stream's events by a deleted one's looser policy](backup/bequests-3-takeover-used-a-looser-policy.md)
- [bequests-4: a takeover forgot imports if an earlier one had died before its last edit](backup/bequests-4-second-heir-forgot-imports.md)
- [bequests-5: one damaged file of keys made every backup of a chain unrestorable](backup/bequests-5-one-key-file-spoilt-a-chain.md)
- [bequests-6: a takeover ignores a stricter namesake of a stream that was migrated after the backup](backup/bequests-6-migrated-stream-and-a-stricter-namesake.md)
- [bequests-7: sound keys behind a damaged file are given up](backup/bequests-7-sound-keys-behind-a-gap.md)
- [buckets-2: a takeover put declarations back](backup/buckets-2-declarations-put-back.md)
- [buckets-3: a damaged newest backup stopped a takeover from a sound one](backup/buckets-3-damaged-newest-backup.md)
- [buckets-5: a `--start latest` group that began after the backup skipped new events](backup/buckets-5-later-group-skips.md)
- [buckets-10: a backup to a misspelt S3 URL was complete, and replaced the last real one](backup/buckets-10-misspelt-destination.md)
- [cellars-1: a backup that could not get its moment held commits back for a minute](backup/cellars-1-pause-after-pause.md)
- [cellars-2: after a takeover, a limit of size still deleted migrated rows if 0.4.0's command had loaded them](backup/cellars-2-loaded-by-an-earlier-command.md)
- [cellars-6: a purge during a backup left events out, though the backup lacked their results](backup/cellars-6-purge-during-a-backup.md)
- [chronicles-2: a backup after a recovery had committed offsets past its ends](backup/chronicles-2-offsets-past-the-end.md)
- [crates-1: a takeover forgot a policy that was attached while the keepers were away](backup/crates-1-policy-lost-in-a-takeover.md)
- [crates-3: after an amendment, a restore served an erased person's assigned event](backup/crates-3-assignment-and-amendment.md)
- [crates-5: after a takeover, expired events stayed when their hold was released](backup/crates-5-expired-events-after-a-takeover.md)
- [crates-7: a restore served an erased person's assigned event to `sealed` consumers](backup/crates-7-sealed-reader-of-a-restore.md)
- [crates-8: on a drill, a `sealed` consumer stalled at an erased person's event](backup/crates-8-drill-waits-for-a-key.md)
- [crates-9: between `keeper adopt` and the keepers' restart, a restore from images undid migrations](backup/crates-9-restore-during-adoption.md)
- [crates-10: after a takeover, a migration brought back a withheld event of an erased person](backup/crates-10-migration-after-a-takeover.md)
- [crates-11: after a takeover, receipts left out a consumer that was declared since the backup](backup/crates-11-later-recipients.md)
- [drift-2: wrongly sealed events that only an earlier release's backup had held no erasure up](backup/drift-2-missealed-only-in-a-backup.md)
- [executors-1: after a takeover, a `sealed` consumer still got values in the clear](backup/executors-1-sealed-consumer-after-a-takeover.md)
- [feeds-2: after a takeover, a filtered kafkajs consumer skipped events that the backup had](backup/feeds-2-deletions-through-backup.md)
- [heirs-1: a running drill served an erased person's event that was assigned after the restore](backup/heirs-1-running-drill-and-assignment.md)
- [heirs-4: a backup from after an amendment served an erased person's assigned event](backup/heirs-4-backup-after-an-amendment.md)
- [heirs-5: a restore brings back destroyed events if an amendment lists their type](backup/heirs-5-destroyed-events-that-an-amendment-lists.md)
- [hunch-40: a restore brought trimmed events back](backup/hunch-40-trimmed-events-restored.md)
- [hunch-41: after an amendment to `unattributed: refuse`, every backup failed](backup/hunch-41-backups-after-refuse.md)
- [hunch-42: a false `erased`, through the key of a revoked backup](backup/hunch-42-key-of-an-unsearched-backup.md)
- [hunch-43: the search of a backup passed an event that was sealed under a placeholder](backup/hunch-43-placeholder-taken-for-assignment.md)
- [hunch-44: the search called a sound backup unsound](backup/hunch-44-sound-backup-called-unsound.md)
- [hunch-45: after a takeover a consumer passed over its events in silence](backup/hunch-45-types-after-a-takeover.md)
- [hunch-75: a revoked backup's chunks stayed under a key that other backups held](backup/hunch-75-revoked-chunks-share-a-key.md)
- [hunch-77: a takeover stops half way while one zone of six keepers is lost](backup/hunch-77-takeover-without-a-zone.md)
- [hunch-121: a backup that was under way at a stream's first guessed key passed for sound](backup/hunch-121-backup-under-way-at-a-guessed-key.md)
- [hunch-151: a backup that was newer than a takeover's passed for sound without a search](backup/hunch-151-newer-backup-passed-unsearched.md)
- [hunch-170: a stream that was made again as sealed came back as plaintext](backup/hunch-170-remade-stream-came-back-as-plaintext.md)
- [hunch-171: a resumed import could miss an assignment that a takeover was repeating](backup/hunch-171-import-beside-a-repeated-assignment.md)
- [ladders-2: 0.3.0's command backed up half of a transaction](backup/ladders-2-old-command-tears-a-transaction.md)
- [lead-12: a takeover gave a deleted stream another's policy, and someone was falsely `erased`](backup/lead-12-namesakes-policy-gave-a-false-erased.md)
- [lead-13: a second restore said that a drill held plaintext, and erasures waited for it, when neither was so](backup/lead-13-second-restore-said-plaintext.md)
- [leads-4: a later backup shared chunks that no longer matched the log](backup/leads-4-dropped-events-return.md)
- [ledgers-3: a drill went on serving a purged consumer, and receipts left it out](backup/ledgers-3-drill-missed-a-purge.md)
- [legacy-1: after a takeover, an erased person's event that had been assigned out of quarantine was served again](backup/legacy-1-assignment-lost-in-takeover.md)
- [legacy-2: after a takeover, `quarantine destroy` took a living person out of the only backup](backup/legacy-2-assignments-counted-again.md)
- [legacy-3: a stream's search vouched for a backup that was sealed wrongly](backup/legacy-3-backup-from-mid-migration.md)
- [legatees-2: a `sealed` consumer got plaintext after a takeover](backup/legatees-2-sealed-consumer-got-plaintext.md)
- [legatees-3: a drill could recover and vouch for the real keepers](backup/legatees-3-drill-rescued-real-keepers.md)
- [legatees-4: a schema that was tried on a drill replaced the real one](backup/legatees-4-drills-schema-outlived-it.md)
- [legatees-5: one damaged chunk cost a takeover every newer key](backup/legatees-5-one-chunk-cost-sound-keys.md)
- [legatees-6: `--survivors` refused a cluster that had taken over](backup/legatees-6-heir-refused-as-survivor.md)
- [legatees-7: lost logins stayed openable after a takeover](backup/legatees-7-secrets-outlived-a-takeover.md)
- [legatees-8: a backup from before a migration revived anonymous events](backup/legatees-8-plaintext-backup-revived-anonymous-events.md)
- [legatees-9: one wrong clock made an old backup the newest](backup/legatees-9-backups-dated-by-one-clock.md)
- [load-1: on busy cores a backup during a migration failed, and blamed a partition that was serving](backup/load-1-backup-on-busy-cores.md)
- [masons-1: a drill and a takeover served an imported table's deleted row](backup/masons-1-restore-served-a-deleted-row.md)
- [masons-2: a takeover forgot an import by pattern](backup/masons-2-takeover-forgot-a-pattern.md)
- [masons-6: a resumed import gave acknowledged offsets to other events](backup/masons-6-takeover-forgot-a-promotion.md)
- [masons-7: retention waited for an import that had been finished](backup/masons-7-retention-waited-for-a-finished-import.md)
- [menders-1: lost disks that came back undid a partition's restore](backup/menders-1-lost-disks-undid-a-restore.md)
- [menders-3: a partition's restore shrank a migration's report in silence](backup/menders-3-a-restore-shrank-a-migrations-report.md)
- [operations-7: a drill lost the keepers after `keeper replace`](backup/operations-7-drill-loses-keepers.md)
- [operator-1: a backup from before an amendment kept an erased person readable](backup/operator-1-backup-before-amendment.md)
- [operator-2: a takeover on a drill lacked the stream that the drill had skipped](backup/operator-2-takeover-lacks-skipped-stream.md)
- [operator-4: a group that was tried out on a drill skipped events after the takeover](backup/operator-4-rehearsal-offsets.md)
- [orphans-1: a takeover left the secrets of the old cluster's assigned events alive](backup/orphans-1-assigned-events-secrets.md)
- [owned-3: a partition that was lost in mid-migration could not be restored, and the migration could not end](backup/owned-3-a-lost-partition-stranded-a-migration.md)
- [pacts-6: a backup had half of a transaction that wrote to a new partition](backup/pacts-6-transaction-on-a-new-partition.md)
- [promises-5: retention on one stream failed every backup](backup/promises-5-retention-fails-backup.md)
- [proofs-3: a takeover forgot the source of a later import](backup/proofs-3-later-source-forgotten.md)
- [proofs-4: an override on a drill outlasted a later hold](backup/proofs-4-override-on-a-drill.md)
- [proofs-5: a stream that was made on a drill took its namesake's writes](backup/proofs-5-stream-made-on-a-drill.md)
- [proofs-6: a drill's user kept its rights after the takeover](backup/proofs-6-trial-users.md)
- [reeves-1: groups skipped the events of an import that a takeover had left empty](backup/reeves-1-groups-skipped-an-emptied-import.md)
- [reeves-2: a group skipped new events in a partition that was added after the backup](backup/reeves-2-a-group-skipped-a-later-partition.md)
- [reeves-3: a takeover told the operator to add groups' origins again](backup/reeves-3-origins-were-listed-as-dropped.md)
- [registry-3: incremental backups lost events that were assigned out of quarantine](backup/registry-3-shared-chunks.md)
- [registry-4: a later backup shared chunks that no longer matched the log](backup/registry-4-amended-history.md)
- [registry-6: a restore that was run again with `--skip-stream` hid a plaintext drill](backup/registry-6-rerun-hides-drill.md)
- [registry-10: after a takeover, a migrated stream stored new events in the clear](backup/registry-10-takeover-stores-plaintext.md)
- [registry-11: a drill of a revoked backup never heard of a later policy](backup/registry-11-revoked-drill.md)
- [registry-16: a second takeover gave out the first one's offsets again](backup/registry-16-second-takeover-offsets.md)
- [registry-17: a takeover destroyed keys that its survivors had](backup/registry-17-survivors-after-recovery.md)
- [registry-18: after a takeover from a backup two policies old, every backup counted as plaintext](backup/registry-18-backups-after-old-takeover.md)
- [registry-21: a later backup shared chunks that no longer matched the log](backup/registry-21-expired-events-return.md)
- [relics-1: a backup during an upgrade tore a live transaction](backup/relics-1-backup-beside-old-coordinators.md)
- [remnants-3: quarantined events expired in a backup once an amendment allowed anonymous ones](backup/remnants-3-quarantined-events-expired-in-a-backup.md)
- [rescue-1: a backup served an erased person whom the cluster masked](backup/rescue-1-backup-after-amendment.md)
- [rescue-3: a backup that 0.2.0 sealed wrongly held no erasure up](backup/rescue-3-earlier-backups-unsearched.md)
- [rescue-4: receipts forgot former recipients at a takeover](backup/rescue-4-recipients-after-takeover.md)
- [rescue-5: a second drill on the same machines was in no list](backup/rescue-5-second-drill-same-settings.md)
- [rescue-6: a takeover from 0.2.0's backup was never searched](backup/rescue-6-takeover-unsearched.md)
- [rescue-7: a takeover put in force a policy that was only tried on its drill](backup/rescue-7-policy-tried-on-a-drill.md)
- [rescue-8: after a takeover, a stream that was made since the backup gave its offsets out again](backup/rescue-8-lost-stream-offsets.md)
- [rescue-11: during an upgrade from 0.2.0, `backup create` failed where there was a backup already](backup/rescue-11-backup-through-old-node.md)
- [rescue-12: a running drill served erased people whose quarantined events had since been attributed](backup/rescue-12-drill-serves-attributed.md)
- [rescue-13: destroying a quarantine key took living people out of the only backup](backup/rescue-13-destroy-empties-backup.md)
- [rescue-14: a takeover brought back a retention that had been lifted, and deleted what it had restored](backup/rescue-14-lifted-retention.md)
- [rows-3: a backup from before the policy served an erased person's assigned event](backup/rows-3-assignment-since-plaintext-backup.md)
- [rows-4: a takeover forgot a retention that was lengthened while the keepers were away](backup/rows-4-retention-not-noted.md)
- [safes-1 and seals-4: a backup kept anonymous events past their expiry](backup/safes-1-anonymous-events-outlive-their-day.md)
- [safes-3: a takeover forgot a promoted import](backup/safes-3-promoted-import-forgotten.md)
- [safes-5: a takeover forgot a longer compaction lag](backup/safes-5-longer-lag-forgotten.md)
- [safes-7: a rule that was tried on a drill overrode the real one](backup/safes-7-trial-rule.md)
- [safes-8: a takeover forgot `--no-personal-data`](backup/safes-8-classification-forgotten.md)
- [safes-11: running a takeover again undid `auth remove`](backup/safes-11-repeat-undoes-a-removal.md)
- [salvors-1: a takeover put a moved group at the backup's end](backup/salvors-1-moved-group-put-at-the-end.md)
- [salvors-2: a takeover gave a deleted group its old position at the source](backup/salvors-2-deleted-group-got-the-sources-position.md)
- [salvors-3: an import that was promoted during a backup could not be promoted after a takeover](backup/salvors-3-promotion-during-a-backup.md)
- [salvors-4: a stream that was imported again after a takeover had no declarations](backup/salvors-4-lost-streams-declarations.md)
- [salvors-5: a `plaintext` stream came back from a takeover with no personal data](backup/salvors-5-lost-streams-classification.md)
- [shelves-2: after a takeover, nothing but a write-off ended the wait for guessed keys or kept records](backup/shelves-2-copies-renamed-by-a-takeover.md)
- [shelves-5: a backup with guessed keys passed for sound](backup/shelves-5-backup-with-guessed-keys.md)
- [spanners-1 and wedges-2: the cluster revoked a backup that had the only copy of some events](backup/spanners-1-the-only-copy-was-revoked.md)
- [spanners-2 and wedges-1: a backup stopped counting as plaintext when its stream was classified again](backup/spanners-2-a-classification-was-taken-back.md)
- [spanners-3 and wedges-3: a restore succeeded without some of the backup's events](backup/spanners-3-a-restore-opened-short.md)
- [spanners-4: restoring one partition made its stream plaintext, and the others could not be restored](backup/spanners-4-a-restore-took-a-classification-back.md)
- [sparks-1: a drill that had taken a namesake's policy could not take over](backup/sparks-1-drill-with-a-namesakes-policy-could-not-take-over.md)
- [specs-3: a backup shared archived chunks, which no restore can read](backup/specs-3-archived-chunks-were-shared.md)
- [specs-4: a second of errors from S3 threw a backup away](backup/specs-4-a-second-of-faults-ended-a-backup.md)
- [specs-7: S3's settings were not read as other tools read them](backup/specs-7-s3-settings-were-misread.md)
- [stevedores-3: a restore of large events runs small nodes out of memory](backup/stevedores-3-a-restore-of-large-events.md)
- [stewards-1: a takeover brought purged plaintext back as `no-personal-data`](backup/stewards-1-purged-plaintext-comes-back.md)
- [stewards-2: a takeover forgets a later `--start latest` group](backup/stewards-2-later-group-forgotten.md)
- [stewards-4: a takeover put back a deleted stream's declarations](backup/stewards-4-deleted-streams-declarations.md)
- [stewards-5: a declined takeover said that nothing was changed](backup/stewards-5-nothing-was-changed.md)
- [storm-22: a clock that was ahead made an earlier release's backup pass for sound](backup/storm-22-backup-dated-by-a-wrong-clock.md)
- [storm-32: a takeover was refused at its end](backup/storm-32-takeover-refused-its-own-end.md)
- [stress-1: one large batch made a backup that could never be restored](backup/stress-1-large-chunk.md)
- [stress-2: a backup with 300,000 committed offsets could never be restored](backup/stress-2-many-offsets.md)
- [strongrooms-2, strongrooms-4, strongrooms-3: a partition that awaits its backup in mid-migration passed for an empty one](backup/strongrooms-2-a-partition-that-awaits-its-backup.md)
- [tellers-2: after a takeover, `retention.bytes` deleted most of a migrated stream](backup/tellers-2-restored-history-over-its-size.md)
- [tenants-3: a drill that was given a newer backup refused with a wrong cause](backup/tenants-3-a-drill-blamed-the-wrong-cause.md)
- [The erasure topic's declarations outlived a takeover only by luck](backup/ledgers-lead-erasure-topic-declarations.md)
- [tools-2: a drill that was cut off from the keepers served an erased person](backup/tools-2-drill-cut-off.md)
- [tools-3: `person export` on an outdated drill showed an erased person's values](backup/tools-3-export-on-outdated-drill.md)
- [tools-4: after a second policy, a drill could never serve or take over again](backup/tools-4-drill-second-policy.md)
- [tools-5: a consumer that connected during a takeover skipped events](backup/tools-5-consumer-during-load.md)
- [tools-6: a takeover from a plaintext backup deleted a held person's events](backup/tools-6-retention-in-a-restore.md)
- [tools-8: a write-off with a drill's profile was in no receipt](backup/tools-8-write-off-in-drill.md)
- [tools-10: one backup destroyed itself and the one before, and both still verified](backup/tools-10-backup-destroys-itself.md)
- [tools-11: a takeover promoted an unfinished import in silence](backup/tools-11-takeover-promotes-import.md)
- [tools-12: a drill of a reclassified stream was in no list](backup/tools-12-reclassified-drill.md)
- [trails-3: one cut reply from S3 failed a backup, and an empty one hid backups](backup/trails-3-cut-replies.md)
- [vaults-3: a takeover ended the wait for a `sealed` consumer's wrongly sealed records](backup/vaults-3-takeover-forgot-a-sealed-consumer.md)
- [vaults-4: a takeover on a drill forgot the consumers that the drill had given personal data](backup/vaults-4-consumers-of-a-drill.md)
- [vaults-5: a stream that was deleted just as the keepers returned left its outdated backup unlisted](backup/vaults-5-deleted-before-its-policy-was-noted.md)
- [wardens-1: a takeover could leave nobody who can get in](backup/wardens-1-a-takeover-left-no-administrator.md)
- [watches-3: in a secure drill, a removed administrator ran `node vouch` on a node that was cut off](backup/watches-3-vouch-on-a-drill.md)
- [wedges-6: a suspended takeover command reset the live cluster's groups](backup/wedges-6-a-late-command-reset-live-groups.md)

## cli

- [charters-3 and charters-7: sign-ins failed with Keycloak, and lapsed with Okta](cli/charters-3-sign-ins-with-keycloak-and-okta.md)
- [erasure-13: 200,000 ids with many spellings could not be erased](cli/erasure-13-many-spellings.md)
- [glaziers-1: one trimmed id decided whom a padded file held](cli/glaziers-1-one-trimmed-id-decided-a-hold.md)
- [heaths-1, nieces-2 and nieces-6: a `no` on a person's own row was lost](cli/heaths-1-a-missing-row-was-consent.md)
- [heaths-3, cousins-4 and cousins-10: a search was sure of what it could not know](cli/heaths-3-a-sweep-missed-activity.md)
- [heaths-6: a byte-order mark becomes part of a password, and makes a sound receipt "altered"](cli/heaths-6-a-byte-order-mark-in-a-password-or-key.md)
- [heaths-9: a token that ended in a line break was printed in a stack trace](cli/heaths-9-a-token-in-a-stack-trace.md)
- [history-6: a list with a stray quotation mark was taken](cli/history-6-stray-quote.md)
- [hunch-73: `cluster init` accepted one zone if the first node was on loopback](cli/hunch-73-first-node-on-loopback.md)
- [hunch-200: the manual's inventory could not hold its 45 million people](cli/hunch-200-example-inventory-too-small.md)
- [kin-2: `hold release --people` left an id held](cli/kin-2-a-release-left-an-id-held.md)
- [kin-3: `erase --people` could leave someone out in silence](cli/kin-3-left-out-in-silence.md)
- [kin-5: someone who was spared still had `yes` in `people.csv`](cli/kin-5-the-active-stayed-in-the-file.md)
- [ladders-4: a node of 0.3.0 took `--compact` unchecked](cli/ladders-4-compact-through-an-old-node.md)
- [ladders-6: 0.3.0's command wrote receipts that don't verify](cli/ladders-6-old-command-spoils-receipts.md)
- [ladders-7: `migrate run --again` was refused without a file](cli/ladders-7-again-needs-a-file.md)
- [lanterns-7: an interrupted `migrate run STREAM` stops after the backfill](cli/lanterns-7-an-interrupted-run-stops-after-the-backfill.md)
- [ledger-5: a stray comma that emptied the id left a person unerased](cli/ledger-5-shifted-empty-cell.md)
- [Lists made by hand, and a no-break space in a policy](cli/hand-made-lists.md)
- [lodgers-1, lodgers-8, nieces-4 and heaths-2: a folder acted on ids that it had never searched](cli/lodgers-1-ids-that-were-never-searched.md)
- [lodgers-2, heaths-8 and heaths-7: what a folder left unsaid, or said unsafely](cli/lodgers-2-what-a-folder-left-unsaid.md)
- [moors-2: `--file` cut the padding off ids](cli/moors-2-padding-cut-off-ids.md)
- [nieces-7: one folder's release lifted another's hold](cli/nieces-7-one-folder-lifted-anothers-hold.md)
- [oath-1, lead-15: `backup create` failed if the profile's first node had just been cut off](cli/oath-1-backup-through-a-cut-off-node.md)
- [operations-8: `local restore` gave its nodes the keepers' ids](cli/operations-8-clashing-ids.md)
- [operations-11: `cluster init` overwrote a cluster's authority](cli/operations-11-overwritten-secrets.md)
- [operations-12: `local start` failed once a name had been removed twice](cli/operations-12-removed-twice.md)
- [operator-3: a stray comma made `erase --file` erase a stranger](cli/operator-3-shifted-row.md)
- [operator-6: `erase --file` took `12.000` for customer 12](cli/operator-6-grouped-digits.md)
- [owned-7: someone who returned during a long sweep was erased](cli/owned-7-a-look-for-each-part.md)
- [rescue-9: during an upgrade from 0.2.0, `hold add` crashed](cli/rescue-9-hold-add-through-old-node.md)
- [sifters-1, sifters-2, sifters-3 and sifters-4: gaps in the fixes of exports and folders](cli/sifters-1-three-gaps-in-the-fixes-of-folders.md)
- [tenants-2: `node add` ignored the inventory's data folder](cli/tenants-2-node-add-ignored-the-data-folder.md)
- [wardens-6: a renewal undid `shredlog logout`](cli/wardens-6-a-renewal-undid-logout.md)
- [wickets-3: an add that was cut short can't be repeated under a removed node's name](cli/wickets-3-adding-a-removed-nodes-name.md)
- [zones-1: a Java producer waits out a zone's cut](cli/zones-1-producer-dials-its-old-leader.md)

## cluster

- [A removed node's id could be given out again](cluster/a-removed-nodes-id-was-given-out-again.md)
- [A split vote of clocks was remembered as agreed](cluster/a-split-vote-of-clocks-was-remembered.md)
- [access-6: a node that had just caught up refused a right token for good](cluster/access-6-denied-while-catching-up.md)
- [access-7: `user add` could return while a cut-off node still denied the user](cluster/access-7-denied-after-user-add.md)
- [access-8: `node vouch` was never recorded if the audit trail stayed away](cluster/access-8-vouch-not-recorded.md)
- [access-9: the audit trail didn't say which groups were granted](cluster/access-9-groups-not-audited.md)
- [access-10: a new user inherited a removed one's declaration](cluster/access-10-inherited-declaration.md)
- [access-11: refused logins left no trace](cluster/access-11-unexplained-logins.md)
- [almanacs-1: a second recovery gave acknowledged offsets to other events](cluster/almanacs-1-two-recoveries-with-one-number.md)
- [Background work failed in silence, and two alarms did not last as long as their cause](cluster/silent-loops-and-short-alarms.md)
- [berths-1: a new stream went to dead nodes while draining ones ran](cluster/berths-1-new-stream-on-dead-nodes.md)
- [berths-2: passing clocks on made a lone keeper's work grow with the square of the cluster](cluster/berths-2-hearsay-from-a-lone-keeper.md)
- [buckets-1: until `keeper adopt`, a node that was cut off went by old metadata for ever](cluster/buckets-1-no-lease-before-adoption.md)
- [buckets-4: after a takeover, an older keeper was not shut out](cluster/buckets-4-older-keeper-after-a-takeover.md)
- [buckets-6: a keeper that the heir couldn't reach kept the lead](cluster/buckets-6-unreachable-keeper-kept-the-lead.md)
- [buckets-7: dead controllers still witnessed the keepers' disks](cluster/buckets-7-dead-controllers-as-witnesses.md)
- [buckets-12: after a takeover, an emptied keeper never rejoined](cluster/buckets-12-emptied-keeper-never-rejoined.md)
- [cellars-7: a login in `stream import --from` stayed in the audit trail](cluster/cellars-7-login-in-an-address.md)
- [clocks-3: on a secure cluster, a power cut that cost one zone could not be recovered from](cluster/clocks-3-no-vouching-without-a-lease.md)
- [clocks-5: a node that was paused just after a cut never noticed](cluster/clocks-5-pause-just-after-a-cut.md)
- [console-8: `erasure-blocked` vanished for some seconds after the controller had been away](cluster/console-8-alarm-gone-after-election.md)
- [core-3: nodes that couldn't reach the controller acknowledged appends to a deleted stream](cluster/core-3-cut-off-from-the-controller.md)
- [core-5: a commit that arrived late brought back a removed consumer](cluster/core-5-late-commit.md)
- [core-7: a stream that was made during a replacement had two replicas for ever](cluster/core-7-two-replicas.md)
- [crates-4: images from just before a takeover were put back unnoticed](cluster/crates-4-images-of-the-drill.md)
- [curates-1: a node did not account for its old disk again after the controller's recovery](cluster/curates-1-a-handler-served-twice.md)
- [disks-5: a lost node's replica was sent to a node whose disk was full](cluster/disks-5-replicas-sent-to-full-nodes.md)
- [disks-12: a node whose disk blocked writes went on naming itself the leader](cluster/disks-12-blocked-loop-names-itself.md)
- [drifts-1: after a takeover, one node down and one wrong clock stopped erasures](cluster/drifts-1-two-clocks-after-a-takeover.md)
- [embers-1: after an outage, one slow clock still refused events that were stamped rightly](cluster/embers-1-slow-clock-after-a-cut.md)
- [floods-5: metadata within its budget runs controllers of the default size out of memory](cluster/floods-5-metadata-within-its-budget-stops-controllers.md)
- [gales-1: large metadata and one replaced disk stopped the cluster](cluster/gales-1-large-metadata-and-a-replaced-disk.md)
- [history-3: changes were answered 503, "nothing happened", and had been made](cluster/history-3-503-after-a-commit.md)
- [hunch-1: `cluster recover` gave up the keepers' newer metadata](cluster/hunch-1-recovery-without-the-keepers.md)
- [hunch-2: a restored node that was down held no erasure up](cluster/hunch-2-restored-disk-not-listed.md)
- [hunch-3: a recovery brought an old password back](cluster/hunch-3-old-password-came-back.md)
- [hunch-5: a witness that moved to another machine stopped reads for 5 s](cluster/hunch-5-witness-with-another-clock.md)
- [hunch-6: records that waited for the audit trail had no bound](cluster/hunch-6-audit-records-without-bound.md)
- [hunch-64: a secure cluster that had lost the controller and the ledger together could not be recovered](cluster/hunch-64-both-majorities-lost.md)
- [hunch-90: a node that was cut off trusted its clock for the last second of its lease](cluster/hunch-90-lease-outlasted-the-doubt.md)
- [hunch-100: a cluster that had taken over switched to 0.3.0 without its keepers](cluster/hunch-100-switch-without-borrowed-keepers.md)
- [hunch-153: a node that kept running saw no leader after a group's term had gone back](cluster/hunch-153-term-that-went-back.md)
- [hunch-155: a healthy scrub of over an hour raised `work-failing`](cluster/hunch-155-long-scrub-raised-an-alarm.md)
- [hunch-193: a controller of 0.2.0 never lifted an abandoned mark](cluster/hunch-193-mark-under-an-old-controller.md)
- [hunch-201: two pieces of advice on lost partitions were out of date](cluster/hunch-201-wrong-advice-on-lost-partitions.md)
- [hush-1: a restart made a keeper vouch for a lagging peer's metadata](cluster/hush-1-keeper-forgets-that-it-forgot.md)
- [kilns-2: a minority of clocks outside the largest zone expired events](cluster/kilns-2-a-minority-outside-the-home-zone.md)
- [kilns-4: while a replica is being moved, a store that leads never hands back to its front](cluster/kilns-4-a-store-leads-until-a-move-ends.md)
- [kilns-6: in mid-backfill, a front that is away for 90 s leaves its partitions with no front](cluster/kilns-6-no-front-until-the-backfill-ends.md)
- [known-1: restoring all log nodes served an erased person, and brought removed users back](cluster/known-1-restored-controller.md)
- [known-4: `cluster recover` dropped acknowledged metadata](cluster/known-4-deposed-survivor.md)
- [known-6: one broken link to a key shard's leader stopped new people's appends for ever](cluster/known-6-unshared-link.md)
- [known-8: one wrong clock destroyed notices and expired events](cluster/known-8-one-wrong-clock.md)
- [known-12: a paused virtual machine outlives its lease, and a resumed snapshot is believed](cluster/known-12-paused-machines.md)
- [lead-3, lead-4: two stalls that were never repeated](cluster/lead-3-lead-4-never-repeated.md)
- [lead-16 to lead-19: four faults that need a running node of 0.2.0](cluster/lead-16-beside-release-0.2.0.md)
- [lead-20, lead-11, crates-11: a consumer was served before anything lasting knew of it](cluster/lead-20-served-before-it-was-recorded.md)
- [leads-3: `cluster recover` brought back a removed user](cluster/leads-3-revocation-lost-in-recovery.md)
- [leads-6: images from before an upgrade undid the switch](cluster/leads-6-images-from-before-an-upgrade.md)
- [leads-9: after a restore, whoever had lost a right was shut out](cluster/leads-9-locked-out-after-a-restore.md)
- [ledger-6: just after a cut, `stream delete` didn't wait for the cut-off nodes](cluster/ledger-6-just-cut-off.md)
- [legatees-1: a restart with a wrong clock ended alarms about past events](cluster/legatees-1-past-alarms-by-one-clock.md)
- [legatees-10: a paused machine gave leases on old metadata](cluster/legatees-10-paused-machine-gave-leases.md)
- [legatees-11: a removed voter blocked a recovery](cluster/legatees-11-removed-voter-blocked-a-recovery.md)
- [legatees-12: the manual's way back to an earlier release stopped the ledger](cluster/legatees-12-keepers-went-back-on-copies.md)
- [legatees-14: a node of 0.3.0 dropped another's advertised address](cluster/legatees-14-advertised-address-dropped.md)
- [lenders-1: a new stream silently got one replica](cluster/lenders-1-one-replica.md)
- [lenders-2: drained founders on new disks founded a second controller](cluster/lenders-2-second-controller.md)
- [lenders-4: during a backfill, replicas that were doubled up in a zone weren't spread again](cluster/lenders-4-zones-during-a-backfill.md)
- [lenders-5: a zone that was lost while a replica moved inside it left the group with no leader](cluster/lenders-5-zone-lost-during-a-move.md)
- [lenders-6: `node remove` took a zone's last node without a word](cluster/lenders-6-last-node-of-a-zone.md)
- [moorings-1, -2, -6, -7 and -8: placement counted dead nodes](cluster/moorings-1-placement-counted-dead-nodes.md)
- [moorings-3, -4 and -5: the status took unknown for sound](cluster/moorings-3-the-status-took-unknown-for-sound.md)
- [moors-7: a misspelt consumer's name was declared as somebody else](cluster/moors-7-look-alike-consumer.md)
- [moves-1: a reordered file let an authority name every user](cluster/moves-1-a-reordered-file-widened-an-authority.md)
- [operations-1: after a restore, the keepers deleted the ledger](cluster/operations-1-keepers-delete-the-ledger.md)
- [operations-2: a `sealed` consumer's archive kept an erased person readable](cluster/operations-2-former-recipients.md)
- [operations-10: an added node couldn't rejoin from an empty folder](cluster/operations-10-nobody-to-ask.md)
- [owned-25, owned-28 to owned-35: failures at scale whose cause is unknown](cluster/owned-25-failures-at-scale-with-no-known-cause.md)
- [quorum-2: with controllers on machines of their own, a restore of the log nodes reused offsets](cluster/quorum-2-controllers-not-restored.md)
- [reckoners-2: a recovery took a starting node for a lost one](cluster/reckoners-2-a-starting-node-passed-for-lost.md)
- [registry-1: keepers that outlived their cluster could not be vouched for](cluster/registry-1-borrowed-keepers.md)
- [registry-7: after a restore, a waiting erasure was declared erased](cluster/registry-7-erased-beside-a-backup.md)
- [registry-12: a hold during `stream delete`'s search did not stop it](cluster/registry-12-hold-during-deletion.md)
- [rows-5: between a takeover and `keeper adopt`, a restore from images went unnoticed](cluster/rows-5-restore-before-adoption.md)
- [rows-6: with controllers on machines of their own, backups never heard of a later policy](cluster/rows-6-dedicated-controllers.md)
- [rows-7: with controllers on machines of their own, `import-stopped` ended when a node restarted](cluster/rows-7-import-alarm-with-dedicated-controllers.md)
- [rows-9: with every replica of a shard of the consumer groups lost, its groups and all backups were stuck](cluster/rows-9-shard-of-groups-lost.md)
- [rows-10: nobody could run `cluster recover` if the survivor had missed a reset of the only administrator](cluster/rows-10-reset-administrator-locked-out.md)
- [shifts-2: the cluster was `healthy` for a moment after a keeper started on an empty disk](cluster/shifts-2-healthy-before-any-replica-opened.md)
- [sites-2: a distant leader that loses packets is moved late](cluster/sites-2-a-distant-lossy-leader.md)
- [skips-1: a restoration allowed for only 32 skips](cluster/skips-1-a-restoration-allowed-for-32.md)
- [stewards-3: `node remove` took a zone's last running node if the zone also had a dead one](cluster/stewards-3-dead-zone-mate.md)
- [storage-1: after a restore, the keepers kept the lost metadata](cluster/storage-1-versions-used-twice.md)
- [storage-4: a node started on a peer's folder, or another cluster's](cluster/storage-4-foreign-folder.md)
- [storage-5: a node could host the controller only once in each run](cluster/storage-5-controller-only-once.md)
- [storage-7: deleting a stream didn't free a full disk](cluster/storage-7-full-disk-never-cleaned.md)
- [storage-8: damage to the audit trail was never mended](cluster/storage-8-audit-trail.md)
- [storage-10: `partition recover` counted learners as a majority](cluster/storage-10-learners-as-a-majority.md)
- [storm-3: `healthy` went by reports from before a node had stopped](cluster/storm-3-healthy-by-old-reports.md)
- [storm-20: a busy node that was far from its witnesses ran out of memory](cluster/storm-20-rounds-multiplied.md)
- [storm-26: a controller stopped when a recovery overruled the copy that it was making](cluster/storm-26-controller-stops-after-a-recovery.md)
- [storm-27: a group's former voters elected a leader that lacked committed entries](cluster/storm-27-former-voters-elect-a-leader.md)
- [storm-30: after all clocks were set forward, a kept purpose was erased early](cluster/storm-30-silent-clocks-outvoted-the-rest.md)
- [sweep-4: a user's removal was left unenforced](cluster/sweep-4-a-removal-was-left-unenforced.md)
- [tally-1: a removed administrator ran `node vouch` on a node that was cut off](cluster/tally-1-removed-administrator-vouched.md)
- [tally-4: `erasure-blocked` still vanished for half a second after the controller had been away](cluster/tally-4-alarm-gone-after-the-followers-froze.md)
- [tools-7: the cluster switched releases while a node ran 0.1.0](cluster/tools-7-switch-on-running-nodes.md)
- [tools-9: keepers followed another cluster's metadata, and deleted the ledger](cluster/tools-9-foreign-controller.md)
- [tools-13: `healthy` did not wait for a keeper's share](cluster/tools-13-healthy-without-shares.md)
- [trails-2: the audit trail kept a password with a slash](cluster/trails-2-password-with-a-slash.md)
- [trails-6: two emptied keepers let emptied founders begin a second controller](cluster/trails-6-emptied-keepers-and-a-second-controller.md)
- [vigil-1: a node that woke from a paused machine let a removed user erase a person and delete a stream](cluster/vigil-1-woken-node-obeys-removed-user.md)
- [vigil-2: a leader that woke from a paused machine wrote plaintext after `migrate writers`](cluster/vigil-2-woken-leader-writes-plaintext.md)
- [vigil-3: a coordinator that woke from a paused machine gave out an old committed offset](cluster/vigil-3-woken-coordinator.md)
- [vigil-5: nodes that were restored from images, and started before the keepers, served removed users](cluster/vigil-5-restored-before-the-keepers.md)
- [wardens-7: an administrator who was also in another group could not bring the keepers back](cluster/wardens-7-a-second-group-barred-a-rescue.md)
- [wards-1: one zone's clocks destroyed kept values and live events](cluster/wards-1-one-zone-decided-the-time.md)
- [wards-2: with two nodes down, two wrong clocks of seven expired events](cluster/wards-2-silent-clocks-lost-their-votes.md)
- [wards-3: one wrong clock kept a replaced password working, or refused it early](cluster/wards-3-overlap-by-one-clock.md)
- [wards-5: the audit trail left out transactional ids, purposes and dates](cluster/wards-5-audit-lacked-new-members.md)
- [wards-6: `grant describe,monitor --group` let a user delete the groups](cluster/wards-6-monitoring-user-could-delete-groups.md)
- [wards-9: a password in an issuer's URL stayed in the audit trail](cluster/wards-9-login-in-an-issuers-url.md)
- [watches-1: a paused node served erased people if the other servers had stopped meanwhile](cluster/watches-1-own-zone-vouched.md)
- [watches-4: on a full disk, `disk-unvouched` blamed nodes that were not down](cluster/watches-4-unvouched-on-a-full-disk.md)
- [wharves-5: a front's own bursts make it hand over to stores, again and again](cluster/wharves-5-a-front-loses-probes-in-its-own-bursts.md)
- [wharves-7: a front whose link really loses packets keeps its partitions](cluster/wharves-7-a-lossy-front-keeps-its-partitions.md)
- [wilds-7: a Kubernetes service account couldn't be a user](cluster/wilds-7-service-accounts.md)

## compaction

- [folds-1: a pass dropped a tombstone and kept its row](compaction/folds-1-a-pass-dropped-a-tombstone-and-kept-its-row.md)
- [folds-2: each leader began the greatest lag afresh](compaction/folds-2-each-leader-began-the-greatest-lag-afresh.md)
- [folds-3: an interrupted pass dropped a value and its tombstone together](compaction/folds-3-an-interrupted-pass-dropped-a-value-and-its-tombstone-together.md)
- [folds-4: an anonymous tombstone expired before its value](compaction/folds-4-an-anonymous-tombstone-expired-before-its-value.md)
- [folds-5: kafkajs's retry failed once a pass had covered its batch](compaction/folds-5-kafkajss-retry-failed-once-a-pass-had-covered-its-batch.md)
- [folds-6: a partly withheld key replaced another row](compaction/folds-6-a-partly-withheld-key-replaced-another-row.md)
- [proofs-8: a pass that had begun ignored a raised least lag](compaction/proofs-8-a-pass-that-had-begun-ignored-a-raised-least-lag.md)
- [proofs-10: a further hold didn't end a running pass's override](compaction/proofs-10-a-further-hold-didnt-end-a-running-passs-override.md)
- [proofs-13: no pass followed a hold's release](compaction/proofs-13-no-pass-followed-a-holds-release.md)
- [proofs-14: a pass dropped the deletion of a held person's row](compaction/proofs-14-a-pass-dropped-the-deletion-of-a-held-persons-row.md)
- [purges-1: held versions pushed other people's rows out of a table](compaction/purges-1-held-versions-pushed-rows-out.md)
- [tellers-1: a later round dropped a held row's deletion](compaction/tellers-1-a-later-round-dropped-a-held-rows-deletion.md)

## console

- [console-2: lag that was partly counted was shown as exact](console/console-2-partly-counted-lag.md)
- [console-4: a backfill's limit was shown as its rate](console/console-4-limit-shown-as-rate.md)
- [console-5: the console said that erasures go on while none could finish](console/console-5-erasures-go-on.md)
- [console-6: a search for an id showed a stranger's request](console/console-6-match-by-reference.md)
- [console-7: smaller gaps in the console](console/console-7-smaller-gaps.md)
- [lamps-1: "No stream holds plaintext", while one did](console/lamps-1-second-migration.md)
- [lamps-3: a destroyed purpose was shown as kept](console/lamps-3-destroyed-but-kept.md)
- [lamps-4: a table's backfill had no end time](console/lamps-4-no-end-time.md)
- [lanterns-3: a second migration's plaintext counts as 0 B](console/lanterns-3-a-second-migrations-plaintext-counts-as-nothing.md)
- [lanterns-4: "Erasures go on" is green while a second migration's backfill holds them up](console/lanterns-4-erasures-go-on-in-a-second-migration.md)
- [lanterns-6, lanterns-5, lanterns-8: the console's times left are wrong or missing](console/lanterns-6-times-left.md)
- [panels-1: a hold on someone erased in part wasn't shown](console/panels-1-hold-on-what-is-kept.md)
- [panels-2: a held request for a purpose was shown as never made](console/panels-2-held-purpose-not-shown.md)
- [panels-3: the size of plaintext included the sealed copy](console/panels-3-sealed-copy-counted-as-plaintext.md)
- [panels-4: a migration counted offsets as events](console/panels-4-offsets-called-events.md)
- [panels-6: "Waits for" left out a finding that held the erasure up](console/panels-6-finding-not-among-the-waits.md)
- [panels-8: the time left ran out early under a low limit](console/panels-8-time-left-ran-out-early.md)
- [panels-9: someone with only a purpose erased had no row or receipt](console/panels-9-no-row-for-a-purpose.md)
- [panels-10: someone wholly erased in a list got two answers](console/panels-10-two-answers-for-one-person.md)
- [panels-11: the console took a consumer with no position for one that keeps up](console/panels-11-consumers-with-no-position.md)
- [screens-3: a search for a held person showed only a stranger's `erased`](console/screens-3-held-request-not-shown.md)
- [screens-4: the console did not say which streams hold plaintext](console/screens-4-plaintext-not-shown.md)
- [screens-5: under a low limit, the time left was unknown half of the time](console/screens-5-time-left-under-a-limit.md)
- [screens-8: smaller gaps in the console](console/screens-8-smaller-gaps.md)

## erasure

- [admitted-4: a keep was dated by a time that its node had just doubted](erasure/admitted-4-keep-dated-by-a-doubted-time.md)
- [apps-6: a purging consumer missed the first erasures, and confirmed them](erasure/apps-6-first-notices.md)
- [assayers-5: an export left out an old event that has a moved id](erasure/assayers-5-an-export-skips-a-moved-id.md)
- [cellars-3: a classification struck off disks that still had purged plaintext](erasure/cellars-3-purged-and-classified.md)
- [cellars-4: an image in a cut-off zone held up no erasure](erasure/cellars-4-image-in-a-cut-off-zone.md)
- [cellars-5: 0.4.0's command erased the other form of a held id](erasure/cellars-5-earlier-command-and-a-held-form.md)
- [checks-2: an upgraded node asked old keepers about a state that they lack](erasure/checks-2-a-state-that-old-keepers-lack.md)
- [checks-3 and annals-1: people were called erased while a node ran on an old image](erasure/checks-3-erased-beside-an-old-image.md)
- [comers-4: a receipt counted two lives as two people](erasure/comers-4-lives-counted-as-people.md)
- [comers-5: a returning customer's kept values were said to be kept only in some streams](erasure/comers-5-kept-only-where-case-matches.md)
- [defaults-4: `POST /v1/erase` skipped the search for other forms](erasure/defaults-4-other-forms-over-http.md)
- [drifts-2: with one log node, a slow clock still destroyed erasure notices just after a start](erasure/drifts-2-one-log-node-and-a-slow-clock.md)
- [embers-3: just after a cut, one slow clock had erased people's ids expire at once](erasure/embers-3-notice-dated-by-a-slow-clock.md)
- [embers-4: one keeper's slow clock had erasure notices deleted as they were written](erasure/embers-4-notice-stamped-by-a-slow-keeper.md)
- [ends-1: no other form of an id was found where case is ignored](erasure/ends-1-no-forms-where-case-is-ignored.md)
- [ends-2: an erasure destroyed values that an amendment had given to a kept purpose](erasure/ends-2-amended-values-lost-their-keep.md)
- [ends-3: a receipt confirmed a purge by a consumer that was never told whose it was](erasure/ends-3-late-consumer-confirmed.md)
- [ends-4: erasing one purpose during a migration took a living person's other values](erasure/ends-4-withdrawal-took-moving-values.md)
- [ends-6: a receipt said that no event matched people whose values all had a purpose](erasure/ends-6-events-matched-missed-purposes.md)
- [ends-9: a spelling with no invoices took the key id that another kept](erasure/ends-9-shared-id-taken-for-unused.md)
- [erasure-1: `erase` answered `erased` for a person who was released at that moment](erasure/erasure-1-answer-of-one-moment.md)
- [erasure-4: a request that was answered 503 erased people](erasure/erasure-4-refused-after-commit.md)
- [erasure-9: a hold or an erasure missed an id with a compatibility ideograph](erasure/erasure-9-compatibility-ideograph.md)
- [erasure-11: erasing `shredlog-notices:DATE` emptied that day's notices](erasure/erasure-11-namesake-of-a-day.md)
- [erasure-12: a receipt with an altered number was called valid](erasure/erasure-12-coerced-receipt.md)
- [errands-3: releases in doubt were not finished if a node stopped after `hold add`](erasure/errands-3-release-in-doubt-forgotten.md)
- [final-3: a purpose was said to be kept of everyone in a list](erasure/final-3-kept-for-the-whole-list.md)
- [floods-1, floods-2 and forms-1: the search for other forms](erasure/floods-2-guesses-without-a-bound.md)
- [floods-4: one accepted erasure of a huge id stops the erasure topic](erasure/floods-4-a-huge-id-stops-the-erasure-topic.md)
- [forms-3: an erasure that waited for a migration missed the forms in its history](erasure/forms-3-a-form-in-unsealed-history.md)
- [forms-5: other forms were missed while a key shard was away](erasure/forms-5-missed-while-a-shard-is-away.md)
- [gales-2: with 70 ms between zones, a list of 200,000 erased nobody](erasure/gales-2-long-list-on-slow-links.md)
- [hoppers-3 and latches-9: a receipt confirmed a purge that never happened](erasure/hoppers-3-a-receipt-for-a-skipped-notice.md)
- [hoppers-4: making the erasure topic again dropped its consumers](erasure/hoppers-4-consumers-of-a-refilled-topic.md)
- [hoppers-5, nieces-11: a notice had the dates of other lives and other people](erasure/hoppers-5-other-lives-dates-in-a-notice.md)
- [hoppers-6: the first erasure stops a MirrorMaker 2 that keeps the topics' names](erasure/hoppers-6-mirrormaker-copies-the-erasure-topic.md)
- [kin-1: a search took an unfinished import for the whole stream](erasure/kin-1-a-search-beside-an-import.md)
- [kin-4: a link to a very long id was dropped](erasure/kin-4-a-long-link-dropped.md)
- [laggards-2: someone was `erased` beside an event that came after the request](erasure/laggards-2-erased-while-its-stream-was-empty.md)
- [lanterns-1, lanterns-2, lanterns-10, lodgers-3, lodgers-7, cousins-3: a person's lives were flattened into one](erasure/lanterns-1-lives-were-flattened.md)
- [lead-21, defaults-2: any commit was certified as a purge](erasure/lead-21-commit-taken-for-a-purge.md)
- [leads-8: the erasure topic could not be recovered](erasure/leads-8-refilled-topic.md)
- [ledger-2: releasing `ada` destroyed the key of `Ada`, whom 0.2.0 held under the same reference](erasure/ledger-2-old-holds-of-two-spellings.md)
- [ledger-4: someone whom 0.2.0 erased under a JSON string key went back to `none`](erasure/ledger-4-erased-in-quotes.md)
- [lodgers-6: the manual gives write-offs to the `erase` grant, and the cluster demands `admin`](erasure/lodgers-6-write-offs-need-admin.md)
- [operations-9: keepers' alarms were not shown until they were adopted](erasure/operations-9-keepers-alarms.md)
- [owned-9: a long list was refused after its first parts were erased](erasure/owned-9-a-list-refused-part-way.md)
- [reckoners-1: removing a silent node ended the wait for it, with no write-off](erasure/reckoners-1-removal-ended-a-doubt.md)
- [registry-8: a held person got a final receipt and a notice (also console-1)](erasure/registry-8-held-in-another-spelling.md)
- [registry-13: `hold add` succeeded for someone whose key was gone](erasure/registry-13-hold-too-late.md)
- [registry-20: receipts for a half-held request, and none for a second one](erasure/registry-20-receipts-by-reference.md)
- [registry-22: `erasures-unread` ended with a change of leader](erasure/registry-22-unread-alarm.md)
- [registry-23: no alarm said that erasures waited for a migration's next step](erasure/registry-23-waiting-for-a-step.md)
- [registry-24: `erase` accepted nothing while a key shard was stopped](erasure/registry-24-stopped-key-shard.md)
- [relics-2: an image that ran its own, older package held up no erasure](erasure/relics-2-image-on-its-own-package.md)
- [remnants-1: an erasure took kept values from a backup whose stream was deleted, or that was written off](erasure/remnants-1-moves-of-a-deleted-stream.md)
- [remnants-2: nothing was kept of someone whose only invoices were in a written-off backup](erasure/remnants-2-written-off-backup-counted-as-sealed.md)
- [remnants-4: a receipt omitted the anonymous events of a deleted stream](erasure/remnants-4-receipt-omitted-anonymous-events.md)
- [safes-6: an erasure destroyed kept values in every backup](erasure/safes-6-kept-values-lost-in-backups.md)
- [safes-9: an erasure on restored images destroyed kept values](erasure/safes-9-kept-values-lost-on-restored-images.md)
- [screens-6, screens-7: what an erasure waits for was wrong, or buried](erasure/screens-6-what-an-erasure-waits-for.md)
- [scrolls-2: a returning customer's deleted row came back](erasure/scrolls-2-a-deleted-row-came-back.md)
- [sifters-5: an export that resumes after `quarantine assign` lacks the assigned event](erasure/sifters-5-a-resumed-export-lacks-an-assigned-event.md)
- [squires-1: before the switch, a list in parts was answered `erased` though something was kept](erasure/squires-1-false-erased-before-the-switch.md)
- [squires-2: a list that was sent again across the switch counted people twice](erasure/squires-2-a-list-counted-twice.md)
- [stevedores-2: a witness on an empty folder ended the wait for an unheard node](erasure/stevedores-2-an-emptied-witness-ended-a-doubt.md)
- [tenants-1: a receipt confirmed a purge by a consumer that never fetched the notice](erasure/tenants-1-a-tool-confirmed-a-purge.md)
- [trials-1: including another form of someone held destroyed it at once](erasure/trials-1-other-form-of-someone-held.md)
- [trials-2: an old image's deleted stream held up no erasure](erasure/trials-2-old-image-of-a-deleted-stream.md)
- [trials-3: withdrawing a purpose that was being folded into the person destroyed her own values](erasure/trials-3-purpose-folded-into-the-person.md)
- [trials-5: `person export` left out an id's other forms, and didn't say so](erasure/trials-5-export-silent-on-other-forms.md)
- [trials-6: a final receipt counted a key twice where case is ignored](erasure/trials-6-key-counted-twice.md)
- [trials-7: the end of one keep destroyed values that were moving to another](erasure/trials-7-end-of-a-keep-took-moving-values.md)
- [trials-8: kept values went on another spelling's earlier date](erasure/trials-8-another-spellings-date.md)
- [trials-12: nothing was kept of someone whose invoice was under a written-off quarantine key](erasure/trials-12-written-off-quarantine-counted-as-sealed.md)
- [trials-13: a consumer that rebuilt its copy with kept values was later confirmed](erasure/trials-13-rebuilt-consumer-confirmed.md)
- [twins-1: a returned customer's deleted row comes back, if she deletes it after her erasure was asked for](erasure/twins-1-a-row-deleted-after-the-request-comes-back.md)
- [twins-2: a held person's new events are destroyed, once another spelling is readmitted and erased again](erasure/twins-2-a-readmission-passes-a-hold-on-another-spelling.md)
- [twins-3: a repeat's signed receipt counts one returned customer as several people](erasure/twins-3-a-repeats-receipt-counts-lives.md)
- [verifiers-2: people became `erased` just as a node started on an old image](erasure/verifiers-2-erased-as-an-image-started.md)
- [wards-7: one keeper's clock silenced `erasure-delayed`](erasure/wards-7-future-date-silenced-alarms.md)
- [wharves-1: a list of 200,000 erasures takes 22 to 40 s in mid-backfill on four cores](erasure/wharves-1-a-slow-storm-in-mid-backfill.md)
- [wrecks-3: an image that started after its node's removal held up no erasure](erasure/wrecks-3-image-of-a-removed-node.md)

## import

- [admitted-9: a consumer read past a deletion that an import had missed](import/admitted-9-reading-past-a-missed-deletion.md)
- [An import that was copied again gave anonymous events a new lifetime](import/ledgers-lead-anonymous-events-copied-again.md)
- [apps-2: a legal hold stopped an import with a false mismatch](import/apps-2-hold-stops-import.md)
- [apps-3: a leader that had been paused stopped the import as trimmed](import/apps-3-paused-leader.md)
- [apps-7: a group that was deleted here got its old position back from the source](import/apps-7-deleted-group.md)
- [apps-8: an import deleted events that a group at the source had yet to read](import/apps-8-retention-ahead-of-source.md)
- [beadles-4: imports aren't compared afresh if a node on 0.4.0 recovers the keys](import/beadles-4-keys-recovered-by-an-earlier-release.md)
- [bequests-1: an import was promoted with lost values that its source still had](import/bequests-1-lost-values-were-promoted.md)
- [berths-3: a repeated import was refused for a stream that its own job had just made](import/berths-3-topic-taken-meanwhile.md)
- [checks-1: a cluster that imported its own stream waited for itself](import/checks-1-own-source.md)
- [connectors-1: the position of a Kafka Streams group was never copied](import/connectors-1-streams-groups.md)
- [connectors-2: a group that moved after promotion skipped acknowledged events](import/connectors-2-position-past-promotion.md)
- [connectors-3: a group that the import might not describe lost its position](import/connectors-3-hidden-groups.md)
- [connectors-4: a compacted topic's import stopped with a false mismatch](import/connectors-4-compacted-meanwhile.md)
- [connectors-5: promotion did not wait for an emptied partition's start](import/connectors-5-emptied-partition.md)
- [connectors-6: no alarm when a producer made the deleted topic again](import/connectors-6-topic-made-again.md)
- [connectors-8: promotion believed a deposed broker of the source](import/connectors-8-deposed-source-broker.md)
- [connectors-9: a deposed broker of the source stopped the import as truncated](import/connectors-9-false-truncation.md)
- [connectors-10: `stream import --policy` ignored the policy of an import that existed](import/connectors-10-ignored-policy.md)
- [connectors-12: a batch job resumed at an old position after promotion](import/connectors-12-batch-job.md)
- [connectors-13: importing large events that compress well stopped the log nodes](import/connectors-13-compressible-events.md)
- [connectors-14: promotion passed while some groups' coordinator was down](import/connectors-14-coordinator-down.md)
- [connectors-15: a Connect sink that waited over a minute for its position failed for good](import/connectors-15-sink-gave-up-waiting.md)
- [crossings-3: the printed deletion named topics whose events were not here](import/crossings-3-deletion-of-uncopied-topics.md)
- [crossings-4: a failed import took a later stream of its name](import/crossings-4-claim-took-a-stream.md)
- [crossings-5: a clone of a source passed for its new address](import/crossings-5-cloned-source.md)
- [crossings-6: an import by pattern was reported before the keepers had its source](import/crossings-6-source-unsaved.md)
- [crossings-7: a less cleaned replica of the source acquitted a missed tombstone](import/crossings-7-lazier-replica.md)
- [desk-1: an import from another Shredlog cluster was refused promotion as unreadable](import/desk-1-source-without-rights.md)
- [doormen-2: a source's new address was refused if another Kafka answered at the old one](import/doormen-2-stranger-at-the-old-address.md)
- [estate-1, estate-5: the groups that stayed at an import's source were unknown here](import/estate-1-stranded-at-the-source.md)
- [estate-7, estate-8, estate-9: three messages of an import misled](import/estate-7-import-messages.md)
- [feeds-5: a Sarama group that moved ahead of an import got old events again](import/feeds-5-sarama-ahead-of-import.md)
- [feeds-8: after promotion, a group with a member here was no longer followed](import/feeds-8-group-with-members-not-followed.md)
- [feeds-9: a position that was deleted at the source stayed here](import/feeds-9-deleted-position-stays.md)
- [feeds-11: an import with a policy stopped for good on small Protobuf events](import/feeds-11-import-batch-too-large-sealed.md)
- [ferries-1: `import-finish` asked the wrong one of two sources with one id](import/ferries-1-twin-sources.md)
- [ferries-2: a later topic with a deleted one's name was left behind](import/ferries-2-remade-topic.md)
- [ferries-3: a `!` in a later run left nothing out](import/ferries-3-later-exclusion.md)
- [ferries-4: a share group was stranded unseen](import/ferries-4-share-group.md)
- [ferries-5: a Streams job that moved while the import lagged lost state](import/ferries-5-end-of-a-lagging-copy.md)
- [ferries-6: a topic that was imported twice still held up erasures](import/ferries-6-imported-twice.md)
- [ferries-7: a new partition's first events were skipped](import/ferries-7-new-partition-trimmed.md)
- [ferries-8: `--acls` listed only ten ACLs for each reason](import/ferries-8-ten-acls.md)
- [ferries-9: the plan passed though promotion would be refused](import/ferries-9-plan-missed-doubts.md)
- [ferries-10: resuming a stream by name took it out of its job](import/ferries-10-resumed-by-name.md)
- [ferries-11: the advice about compaction left a table that lost its rows](import/ferries-11-compact-kept-retention.md)
- [ferries-12: `--acls` gave back a revoked grant](import/ferries-12-revoked-grant-came-back.md)
- [final-6: an imported grant allowed what the source denied](import/final-6-grants-imply-what-was-denied.md)
- [frames-2: with the controller away, a group that moved to an import read nothing](import/frames-2-import-waited-for-the-controller.md)
- [frames-3: one look by a tool kept a position that the source had deleted](import/frames-3-look-kept-a-position.md)
- [frames-5: refused promotions raised a false `import-stalled`](import/frames-5-refused-promotions.md)
- [hunch-46: after a takeover, retention could delete imported events that the source still had](import/hunch-46-retention-of-a-restored-import.md)
- [hunch-47: `stream promote --source-lost` lacked the position of a group that had members here](import/hunch-47-position-lost-with-the-source.md)
- [hunch-74: an import told its operator to amend the policy for an event that was too large](import/hunch-74-advice-for-a-huge-event.md)
- [hunch-76: `source-written` named events that had been copied](import/hunch-76-write-during-promotion.md)
- [hunch-190: `stream promote --source-lost` guessed where a partition with no leader ended](import/hunch-190-promotion-of-a-silent-partition.md)
- [hurry-1: a group that was deleted just after its first commit got the source's old position back](import/hurry-1-deleted-group-follows-the-source.md)
- [imports-1: an import destroyed held values, and reused a deleted stream's offsets](import/imports-1-an-import-skipped-two-checks.md)
- [imports-2: a node gave no end of any import until it was restarted](import/imports-2-ends-never-asked-for.md)
- [ladders-5: a sound import stopped for good at the upgrade](import/ladders-5-doubt-taken-for-proof.md)
- [lead-25: a promotion was refused soon after a restart](import/lead-25-promotion-after-a-restart.md)
- [ledgers-1: after a takeover, `--acls` gave a revoked grant back](import/ledgers-1-revocations-forgotten-in-a-takeover.md)
- [ledgers-3, ledgers-4: an import that was copied again after a takeover served erased people](import/ledgers-3-an-emptied-import-is-not-empty.md)
- [ledgers-5: an import went past its lost promotion during an unfinished takeover](import/ledgers-5-resumed-before-the-takeover-ended.md)
- [ledgers-6: after a takeover had given keys up, the advice was to delete the only readable copy](import/ledgers-6-keys-given-up-by-a-takeover.md)
- [masons-3: `--acls` granted rights on a stream whose namesake was left out](import/masons-3-grants-on-a-topic-left-out.md)
- [masons-4: after the log nodes went back to images, a moved group skipped events](import/masons-4-a-moved-group-lost-its-position.md)
- [masons-5: after a recovery, `import-status` said to delete the only copy of events](import/masons-5-advice-to-delete-the-only-copy.md)
- [migration-3: promotion accepted an import that had lost its events](import/migration-3-promoted-after-recovery.md)
- [migration-8: an erasure stopped an import with a false mismatch](import/migration-8-erasure-in-flight.md)
- [migration-14: an import changed a header name that was not UTF-8](import/migration-14-header-names.md)
- [movers-2: a repeat without `--policies` copied held-back topics in plaintext](import/movers-2-repeat-dropped-policies.md)
- [movers-6: a second team's login stalled the first team's import](import/movers-6-second-login.md)
- [moves-2: a consumer that moved by the manual was refused](import/moves-2-a-moved-consumer-was-refused.md)
- [pipes-1: after a second import, a Sarama group skipped the first events of an empty partition](import/pipes-1-empty-partition-of-a-second-import.md)
- [pipes-4: a group that had moved to an import still lost its position](import/pipes-4-joined-by-a-pattern.md)
- [porters-1: a remade topic lost its policy](import/porters-1-a-remade-topic-lost-its-policy.md)
- [porters-2: a team's `!` and `--policies` didn't bind the earlier job](import/porters-2-another-logins-orders-did-not-bind-a-job.md)
- [porters-4: `--acls` declared a consumer again that was removed under 0.4.0](import/porters-4-removed-consumer-declared-again.md)
- [proofs-1: the runbook deleted topics that were never imported](import/proofs-1-runbook-deleted-other-topics.md)
- [proofs-2: a retention that was lengthened at the source was ignored](import/proofs-2-lengthened-retention.md)
- [proofs-7: a repeat brought a deleted stream back, in plaintext](import/proofs-7-deleted-stream-came-back.md)
- [proofs-12: promotion by name skipped the check of compaction](import/proofs-12-promotion-by-name.md)
- [quays-1: after a takeover, an import reused a deleted stream's offsets](import/quays-1-a-takeover-forgot-used-names.md)
- [relays-1: Java's default `client.id` wasn't named after its group if it had an instance id](import/relays-1-default-id-with-an-instance.md)
- [remade-5: a group that had moved lost its position when its old group was deleted](import/remade-5-moved-group-withdrawn.md)
- [remnants-6: a topic that was within `retention.bytes` lost rows once it had been imported with a policy](import/remnants-6-sealed-import-over-its-size.md)
- [salvors-6: importing large, compressible events ran small nodes out of memory](import/salvors-6-large-compressible-events.md)
- [specs-10: people became `erased` while a source's stopped broker had their plaintext](import/specs-10-a-stopped-broker.md)
- [tables-1, tables-3: `--keep-all` didn't know of compaction](import/tables-1-keep-all-missed-tombstones.md)
- [tables-5: the watch for missed tombstones trusted the settings of the import's first day](import/tables-5-the-watch-trusted-old-settings.md)
- [trails-4: a table with `delete.retention.ms=-1` could not be imported](import/trails-4-tombstones-for-ever.md)
- [trails-5: `--acls` left out users who go by their whole subject](import/trails-5-acls-of-whole-subjects.md)
- [trial-1: a Connect cluster at the source failed the plan](import/trial-1-connect-at-the-source.md)
- [trial-2: Kafka Streams purged its repartition topic past the import](import/trial-2-streams-purged-past-the-import.md)
- [trial-3: a group that was committing here refused a promotion](import/trial-3-a-busy-group-refused-promotion.md)

## kafka-protocol

- [admitted-11: a busy librdkafka client waited for a dead controller](kafka-protocol/admitted-11-a-busy-librdkafka-client-waited-for-a-dead-controller.md)
- [admitted-15: a topic that a job made was plaintext by default](kafka-protocol/admitted-15-a-clients-topic-was-plaintext.md)
- [apps-9: joining a classic group that was forming ended the consumer](kafka-protocol/apps-9-forming-group.md)
- [atoms-5: kafkajs committed a transaction without one of its events](kafka-protocol/atoms-5-kafkajs-skips-a-partition.md)
- [beadles-1: after all nodes are restored, a `--start latest` group skips events of a stream that was made since the images](kafka-protocol/beadles-1-stream-since-the-images.md)
- [beadles-2: a group that asked before `recover-all` made the cluster forget another, which then skipped events](kafka-protocol/beadles-2-forgotten-before-recovery.md)
- [beadles-3: a takeover gave the backup's end to a group that waited after a recovery](kafka-protocol/beadles-3-takeover-of-a-waiting-group.md)
- [bilges-2: unused groups kept every consumer from joining](kafka-protocol/bilges-2-unused-groups-block-joins.md)
- [buckets-11: a withdrawn signing key logged in after a takeover](kafka-protocol/buckets-11-stale-keys-after-a-takeover.md)
- [clients-1: librdkafka stalled when its coordinator moved](kafka-protocol/clients-1-offsets-from-moved-coordinator.md)
- [clients-2: one pattern filled the heap of every coordinator in turn](kafka-protocol/clients-2-costly-pattern.md)
- [clients-4: answers with append times outgrew the fetch's limit](kafka-protocol/clients-4-append-time-limit.md)
- [clients-5: a pattern missed a new stream for ten minutes](kafka-protocol/clients-5-pattern-after-restart.md)
- [clients-7: a seek by time failed for good in kafka-python](kafka-protocol/clients-7-old-list-offsets.md)
- [clients-8: kafkajs took "try another node" for a wrong password](kafka-protocol/clients-8-kafkajs-login.md)
- [clients-9: a clock that had been ahead stopped a group's assignments](kafka-protocol/clients-9-clock-ahead.md)
- [clocks-6: a tool's second skip was not recorded if its user had read that far](kafka-protocol/clocks-6-skip-not-recorded.md)
- [clocks-7: a commit that a proxy held up undid an acknowledged `offsets/set`](kafka-protocol/clocks-7-late-commit-undid-a-reset.md)
- [couriers-1: a consumer with `--start` that died before its first commit had no lag](kafka-protocol/couriers-1-declared-start-and-no-commit.md)
- [couriers-6: an exactly-once job's producer was taken for a stalled consumer](kafka-protocol/couriers-6-producer-as-a-consumer.md)
- [couriers-8: a removed consumer came back in the lag and its alarm](kafka-protocol/couriers-8-removed-consumers-group.md)
- [crossings-1: revoking a certificate shut out another authority's](kafka-protocol/crossings-1-namesakes-serial-numbers.md)
- [crossings-2: a token's expiry dropped the answers to earlier appends](kafka-protocol/crossings-2-expiry-dropped-answers.md)
- [doormen-1: a revoked intermediate still logged clients in if it had a file of its own](kafka-protocol/doormen-1-intermediate-with-its-own-file.md)
- [embers-2: one slow clock made retention delete new events that had append times](kafka-protocol/embers-2-append-time-by-a-slow-clock.md)
- [embers-5: librdkafka stored an acknowledged event twice when another of its events timed out](kafka-protocol/embers-5-renumbered-after-a-timeout.md)
- [errands-1: a dead consumer's commit replaced a later one](kafka-protocol/errands-1-commit-of-a-dead-consumer.md)
- [errands-2: a request that was held up in its sender's own network was carried out](kafka-protocol/errands-2-request-ahead-of-its-closing.md)
- [feeds-7: kafka-python stalled for as long as its node was cut off](kafka-protocol/feeds-7-kafka-python-stalls-at-cut-off-node.md)
- [feeds-10: a filtered kafkajs consumer had no commit until its first wanted event](kafka-protocol/feeds-10-no-commit-before-first-event.md)
- [final-4: transactions that had ended counted towards the limit](kafka-protocol/final-4-ended-transactions-took-a-place.md)
- [final-7: under a quota, the generated settings stored events twice](kafka-protocol/final-7-a-quota-made-a-producer-repeat.md)
- [flocks-1: a group that waited for its `--start` skipped what came meanwhile](kafka-protocol/flocks-1-events-skipped-while-waiting-for-a-start.md)
- [floods-7: 300 new groups with a declared start stopped every stream's appends](kafka-protocol/floods-7-many-new-groups-stop-appends.md)
- [frames-1: a filtered kafkajs group's seek to the end sent it back to where it had joined](kafka-protocol/frames-1-seek-taken-for-a-reset.md)
- [frames-4: a skip that was soon undone never reached the audit trail](kafka-protocol/frames-4-undone-skip-not-recorded.md)
- [gales-3: on a thin link, a consumer never advanced beside steady erasures](kafka-protocol/gales-3-slow-reader-beside-erasures.md)
- [gates-1: librdkafka's admin calls failed for minutes after the last log node died](kafka-protocol/gates-1-librdkafka-waited-for-a-dead-controller.md)
- [gates-2: an idle kafka-python client could not delete a busy stream](kafka-protocol/gates-2-second-try-doubted-too.md)
- [gauges-1: a Java client sometimes blanks its own password (open, in the JDK)](kafka-protocol/gauges-1-a-right-password-refused.md)
- [guilds-1: kafka-python's deserializer is handed a record that nobody sent (partly open)](kafka-protocol/guilds-1-placeholder-reaches-a-deserializer.md)
- [guilds-2: while a transaction was open, resetting a group to a time skipped events](kafka-protocol/guilds-2-reset-to-a-time.md)
- [guilds-7: a new Streams job that is declared with `--start` stalls in its first rebalance](kafka-protocol/guilds-7-streams-first-rebalance.md)
- [heaps-2: joins with large metadata stopped their coordinator](kafka-protocol/heaps-2-endless-joins.md)
- [heralds-1: an upgrade let in tokens that were meant for other services](kafka-protocol/heralds-1-tokens-for-other-services.md)
- [heralds-2: a takeover ended Java's consumers of the newer protocol](kafka-protocol/heralds-2-group-gone-in-a-takeover.md)
- [herons-1, -2: unanswered appends that wait](kafka-protocol/herons-1-unanswered-appends-that-wait.md)
- [herons-4: a long client id breaks its group's description](kafka-protocol/herons-4-a-long-client-id.md)
- [hunch-48: a request whose batches were too large together was stored in part, at every try](kafka-protocol/hunch-48-too-large-together.md)
- [hunch-71: a deletion by topic id could take a later stream of that name](kafka-protocol/hunch-71-deletion-by-topic-id.md)
- [hunch-72: a classic member could subscribe to a hidden stream in a group of the newer protocol](kafka-protocol/hunch-72-classic-member-of-a-newer-group.md)
- [hunch-140: a program that commits for others had every commit recorded](kafka-protocol/hunch-140-committer-fills-the-trail.md)
- [hunch-142: a kafkajs `seek(-1)` on a paused partition went to the end as it was at the join](kafka-protocol/hunch-142-seek-on-a-paused-partition.md)
- [hunch-191: a join that was refused removed the static member of its name](kafka-protocol/hunch-191-refused-join-evicts.md)
- [hunch-192: a commit that may have been stored was left off the audit trail, or called refused](kafka-protocol/hunch-192-commit-in-doubt.md)
- [kafka-4: a Java producer stored an event twice when the next was refused](kafka-protocol/kafka-4-renumbered-in-doubt.md)
- [kafka-5: librdkafka failed on a stream of unwanted events](kafka-protocol/kafka-5-filtered-tail.md)
- [kafka-7: a pattern matched streams that its user may not see](kafka-protocol/kafka-7-pattern-grants.md)
- [kafka-10: a static member was refused in favour of itself](kafka-protocol/kafka-10-static-rejoin.md)
- [kafka-11: a deleted stream's offsets were listed for its successor](kafka-protocol/kafka-11-inherited-offsets.md)
- [kafka-13: a repeated batch was told the wrong append time](kafka-protocol/kafka-13-repeat-time.md)
- [kafka-14: committed offsets could expire](kafka-protocol/kafka-14-expiring-commits.md)
- [latches-8, latches-7: one odd Kafka request from a user with no grant harms other clients](kafka-protocol/latches-8-requests-are-used-as-sent.md)
- [moors-1 and specs-2: appends with `acks=0` were dropped in silence](kafka-protocol/moors-1-unanswered-appends.md)
- [moors-3: optional fields that were asked for went unanswered](kafka-protocol/moors-3-authorized-operations.md)
- [moors-4: @platformatic/kafka 1.35.0 couldn't consume](kafka-protocol/moors-4-fetch-by-id.md)
- [movers-1: an issuer's only key still worked after its withdrawal](kafka-protocol/movers-1-last-key-withdrawn.md)
- [movers-3: a self-signed namesake renewed an expired authority](kafka-protocol/movers-3-namesake-renewed-an-authority.md)
- [movers-4: revoking an intermediate locked out its successor's clients](kafka-protocol/movers-4-successor-locked-out.md)
- [movers-5: a right token was refused when a key id was used again](kafka-protocol/movers-5-key-id-used-again.md)
- [parcels-1: during an import, a new `--start latest` group was sent the source's old history](kafka-protocol/parcels-1-an-imports-two-ends.md)
- [parcels-4, parcels-5 and ledgers-2: a `--start latest` group skipped an added partition's events](kafka-protocol/parcels-4-an-origin-dated-by-its-writing.md)
- [pilots-1: a late commit replaced later ones after a short cut](kafka-protocol/pilots-1-a-late-commit-after-a-short-cut.md)
- [pipes-7: an idempotent librdkafka producer was refused by a remade stream](kafka-protocol/pipes-7-hole-outlived-its-stream.md)
- [porters-5: an intermediate that left its file stayed trusted on open connections](kafka-protocol/porters-5-dropped-intermediate.md)
- [porters-6: a token that was tried before its key was published stayed refused](kafka-protocol/porters-6-token-before-its-key.md)
- [promises-3: a node that was cut off stalled the clients that asked it](kafka-protocol/promises-3-cut-off-node.md)
- [relays-2, lead-5, lead-6: a filtered group with no commit skipped events](kafka-protocol/relays-2-rebalance-before-first-commit.md)
- [relays-3: a static member that came back under the newer protocol left partitions with no reader](kafka-protocol/relays-3-static-member-goes-on.md)
- [relays-4: a member on the newer protocol kept a classic group from forming](kafka-protocol/relays-4-newcomer-stops-a-forming-group.md)
- [sites-1: two cut-off nodes kept their clients between them](kafka-protocol/sites-1-two-cut-off-nodes-kept-their-clients.md)
- [sites-3: nodes that reach only the keepers can keep their clients](kafka-protocol/sites-3-nodes-that-reach-only-the-keepers.md)
- [specs-1: a franz-go producer stalled for good after two changes of leader](kafka-protocol/specs-1-no-epoch-check.md)
- [specs-5: tokens of Cognito and of a default Kubernetes couldn't log in](kafka-protocol/specs-5-cognito-and-kubernetes.md)
- [specs-9: kafka-go may reconnect at each empty fetch below the end](kafka-protocol/specs-9-empty-fetch-below-the-end.md)
- [squalls-1: after one bad event, librdkafka's equal events were refused](kafka-protocol/squalls-1-equal-events-refused.md)
- [squalls-3: kafkajs runs out of retries in an outage of the keepers](kafka-protocol/squalls-3-kafkajs-runs-out-of-retries.md)
- [storm-31: a transactional producer was refused without end after its leader came back](kafka-protocol/storm-31-refused-until-it-aborted.md)
- [strains-3: small appends on many connections stopped their leader](kafka-protocol/strains-3-small-appends.md)
- [strays-1: kafkajs's retries used up its quota](kafka-protocol/strays-1-kafkajss-retries-used-up-its-quota.md)
- [stress-5: committed offsets grew until the cluster hung](kafka-protocol/stress-5-endless-offsets.md)
- [stress-10: idle connections used up a node's files](kafka-protocol/stress-10-open-files.md)
- [tallies-3: the audit trail said that aborted offsets were set](kafka-protocol/tallies-3-aborted-offsets-audited-as-set.md)
- [tallies-4: a coordinator's error could escape its answer](kafka-protocol/tallies-4-error-thrown-past-the-gate.md)
- [taps-5: static members that went back to the classic protocol left a partition with no reader](kafka-protocol/taps-5-static-member-goes-back.md)
- [tides-1: a static member that changed protocol while its classic group first formed stopped the group](kafka-protocol/tides-1-protocol-change-stops-a-forming-group.md)
- [tolls-1, tolls-2: kafka-go and kafkajs stay with a node that is cut off from the others](kafka-protocol/tolls-1-clients-stay-with-a-cut-off-node.md)
- [tolls-3: withdrawing a signing key gives running clients final denials](kafka-protocol/tolls-3-a-withdrawn-key-denies-running-clients.md)
- [tolls-4: with no controller, a withdrawn signing key went on working](kafka-protocol/tolls-4-keys-needed-the-controller.md)
- [tolls-5: above 32 nodes and without the controller, Java's admin client can't reach a store that leads](kafka-protocol/tolls-5-a-leading-store-is-not-listed.md)
- [trails-8: a `--start latest` group skipped events after a recovery had lost its only position](kafka-protocol/trails-8-lost-first-position.md)
- [trails-10: a retention of 0 was refused](kafka-protocol/trails-10-retention-of-zero.md)
- [ushers-1: a `--start latest` group from 0.5.0 skipped events in a partition that a backup had no position for](kafka-protocol/ushers-1-an-earlier-group-lost-one-partition.md)
- [wharves-2: the manual's limit on a connection's setup makes logins collapse at a busy node](kafka-protocol/wharves-2-logins-collapse-under-the-manuals-limit.md)
- [wilds-1: one unreadable key kept a withdrawn key valid](kafka-protocol/wilds-1-unreadable-key.md)
- [wilds-2: a dropped authority's connected clients kept their access](kafka-protocol/wilds-2-dropped-authority.md)
- [wilds-3: a certificate for another service locked out a password](kafka-protocol/wilds-3-foreign-certificate.md)
- [wilds-5: a mirror deleted what was to be kept for ever](kafka-protocol/wilds-5-for-ever-shown-as-default.md)
- [wilds-6: a certificate with Active Directory's usual subject couldn't log in](kafka-protocol/wilds-6-several-common-names.md)
- [wilds-8: a token was refused for an optional header, or a second audience](kafka-protocol/wilds-8-optional-header.md)
- [wilds-9: an issuer that was out of reach raised no alarm](kafka-protocol/wilds-9-no-alarm-for-an-issuer.md)
- [wilds-12: find-hanging failed for a broker](kafka-protocol/wilds-12-find-hanging-failed-for-a-broker.md)
- [wire-1: hanging up on FindCoordinator stopped kafkajs for good](kafka-protocol/wire-1-kafkajs-coordinator.md)
- [wire-2: a pattern that ignores case hung the coordinator](kafka-protocol/wire-2-folded-pattern.md)
- [wire-3: a renumbered batch was also stored from a stalled connection](kafka-protocol/wire-3-renumbered-and-late.md)
- [wire-4: librdkafka under another name still failed on filters](kafka-protocol/wire-4-renamed-librdkafka.md)
- [wire-6: the marker was dropped from a full answer](kafka-protocol/wire-6-dropped-marker.md)
- [wire-7: kafkajs could not start through a node that was cut off](kafka-protocol/wire-7-kafkajs-at-a-cut-off-node.md)

## keeper

- [A deleted tally passed for a sound, empty one](keeper/a-deleted-tally-passed-for-empty.md)
- [A keeper with a full disk answered with an internal error](keeper/keeper-full-disk.md)
- [A list that was sent again could be committed twice](keeper/a-repeated-list-was-committed-twice.md)
- [anvils-3: after half of the keepers are lost, one damaged tally stops new keys](keeper/anvils-3-a-book-waits-for-lost-tallies.md)
- [charters-1: two HSM wrappers were silently one](keeper/charters-1-two-hsm-wrappers-were-one.md)
- [charters-4: a Vault token expired in use, and only a restart took a new one](keeper/charters-4-a-vault-token-expired-in-use.md)
- [charters-5, latches-10: two wrappers that keep to the manual fail](keeper/charters-5-wrappers-that-keep-to-the-manual.md)
- [charters-9: the AWS command's history kept every file key](keeper/charters-9-the-aws-history-kept-file-keys.md)
- [core-8: without the controller, the first event that needed the quarantine key stopped its producer](keeper/core-8-quarantine-without-controller.md)
- [cousins-1, cousins-2, nieces-5, nieces-10, nieces-12: the ledger lost sight of someone whose exact id had gone first](keeper/cousins-1-a-lone-case-blind-entry.md)
- [embers-6: Large erasure lists cost the ledger leader after leader on crowded cores, and appends stopped](keeper/embers-6-large-lists-unseat-the-ledgers-leader.md)
- [ends-5: the receipt of someone wholly erased said that a purpose was kept](keeper/ends-5-receipt-kept-a-strangers-purpose.md)
- [ends-7: a repeated request for a purpose got no receipt](keeper/ends-7-no-receipt-for-a-repeated-purpose.md)
- [ends-10: requests that one release freed all got the latest one's date](keeper/ends-10-one-date-for-a-release.md)
- [erasure-2: an erasure that met a release put the hold back, unseen](keeper/erasure-2-hold-put-back.md)
- [erasure-3: releasing one large hold overfilled the ledger](keeper/erasure-3-shared-notice.md)
- [erasure-5: a release that arrived late lifted a later hold](keeper/erasure-5-late-release.md)
- [floods-6: every keeper leaked 7 MB of heap a day](keeper/floods-6-every-keeper-leaked.md)
- [gates-3: a long list of held people stops appends for some seconds](keeper/gates-3-long-list-of-held-people.md)
- [heaps-3: long lists of erasures that are repeated stop appends on starved cores (open)](keeper/heaps-3-repeated-lists-stop-appends.md)
- [history-9: `lost-shares` named every keeper's disk after one was replaced](keeper/history-9-false-lost-shares.md)
- [keepsakes-4: a held request destroyed invoices that had moved to a newly kept purpose](keeper/keepsakes-4-held-terms-missed-a-move.md)
- [kilns-1, kilns-3: one keeper's clock dated the ledger](keeper/kilns-1-one-keepers-clock-dated-the-ledger.md)
- [kin-6, wharves-6: restarted keepers give no leases until they have replayed their log](keeper/kin-6-no-leases-after-a-restart.md)
- [known-3: losing exactly half of the keepers could lock the master key](keeper/known-3-half-of-the-keepers.md)
- [leads-5: two survivors held one root, and the ledger named the next](keeper/leads-5-earlier-root.md)
- [ledger-3: a request that 0.2.0 kept missed the person's newer key](keeper/ledger-3-old-kept-request.md)
- [ledger-7: a request that 0.2.0 kept got two notices](keeper/ledger-7-two-notices.md)
- [lodgers-4, nieces-8: a new request borrowed an old one's `erased`](keeper/lodgers-4-a-repeat-borrowed-erased.md)
- [operations-3: a keeper whose folder was moved reported its share destroyed](keeper/operations-3-moved-folder.md)
- [operations-5: two dead keepers could not both be replaced](keeper/operations-5-second-dead-keeper.md)
- [operations-6: a replacement by a dead spare could not be undone, and defeated `keeper recover`](keeper/operations-6-dead-spare.md)
- [quorum-4: a request that 0.2.0 kept never ran, though every hold had been released](keeper/quorum-4-release-left-in-doubt.md)
- [quorum-7: a running keeper never noticed that its share was damaged](keeper/quorum-7-damaged-share.md)
- [registry-2: `keeper recover` failed inside on a cluster that borrows its keepers](keeper/registry-2-recover-borrowed.md)
- [registry-5: releasing one spelling destroyed the key of someone still held](keeper/registry-5-whole-people.md)
- [registry-14: a clock that had been ahead stopped erasures for the day](keeper/registry-14-expired-today.md)
- [specs-8: on ZFS a keeper's spare room was nothing](keeper/specs-8-no-spare-room-on-zfs.md)
- [storm-4: the ledger's leader failed a task when it fetched pages onto a full disk](keeper/storm-4-full-keeper-fetched-pages.md)
- [stress-6: further holds were not counted, and listing them stopped keepers](keeper/stress-6-holds-counted.md)
- [stress-9: half a million holds stopped retention](keeper/stress-9-holds-in-pages.md)
- [tally-2: no server started on a disk with no byte free](keeper/tally-2-start-on-a-full-disk.md)
- [tools-14: a takeover in the middle of an upgrade stopped the older keepers](keeper/tools-14-older-keepers.md)
- [trails-7: a keeper that was being replaced lost its name](keeper/trails-7-nameless-leader.md)
- [trials-9: a held request ran on the settings of its release](keeper/trials-9-held-request-lost-its-terms.md)
- [trials-10: an erased purpose was `held` when asked for again](keeper/trials-10-erased-purpose-became-held.md)
- [trials-11: `erasure/wait` went back from `erased` to `erased-in-part`](keeper/trials-11-wait-went-back.md)
- [wardens-2: a keeper that had waited long for its KMS never started](keeper/wardens-2-a-long-wait-for-the-kms.md)
- [wickets-1: a rewrap succeeded under the old key](keeper/wickets-1-a-rewrap-under-the-old-key.md)

## key-shards

- [brims-2: an erasure could be made after its sender had given up](key-shards/brims-2-an-erasure-in-anothers-scope.md)
- [clocks-1: `key-shard recover` can drop keys that the survivor has](key-shards/clocks-1-recovery-drops-right-keys.md)
- [core-6: without the keepers, a restarted node served `sealed` consumers nothing of migrated history](key-shards/core-6-hash-key-after-restart.md)
- [errands-4: with two keepers' disks full, new people's appends stalled, and after a restart so did every open read](key-shards/errands-4-full-keepers.md)
- [floods-3: a node whose key shards are within their room takes up to 1.7 times its `memory_mb`](key-shards/floods-3-more-memory-than-stated.md)
- [hunch-101: restored images elect a deposed leader, whose replaced keys come back](key-shards/hunch-101-images-of-a-deposed-leader.md)
- [hunch-125: slow proofs of keys stalled retirement](key-shards/hunch-125-slow-proofs-never-met.md)
- [hunch-180: a recovery that was begun on old images cost the newest disks their keys](key-shards/hunch-180-a-recovery-on-images-disowned-newer-keys.md)
- [hunch-181: after a restore, a power cut could drop acknowledged keys](key-shards/hunch-181-notes-outlived-their-history.md)
- [hunch-182: a recovered shard kept the slots that it had given up in memory](key-shards/hunch-182-given-up-slots-stayed-in-memory.md)
- [hunch-183: a shard's proof of keys outlived the keepers](key-shards/hunch-183-a-proof-outlived-the-keepers.md)
- [kilns-5: a key that a recovery gave up stayed in a cache, and later events were lost](key-shards/kilns-5-a-given-up-key-stayed-cached.md)
- [lead-1: a note from a history that was given up undid a key shard's recovery](key-shards/lead-1-old-note-cut-a-recovery.md)
- [lenders-3: one dead key-shard node filled its zone's other, which stopped erasures and new people](key-shards/lenders-3-zone-mate-filled.md)
- [stress-7: erasures that the keepers accepted stopped a node for good (also known-11)](key-shards/stress-7-room-on-nodes.md)
- [tally-3: with both majorities lost, `key-shard recover` hung and blamed the ledger](key-shards/tally-3-key-recovery-waits-for-lost-shares.md)
- [watches-2: in an upgrade, a key shard's recovery committed replaced keys again](key-shards/watches-2-successor-of-an-earlier-release.md)

## migration

- [A recovered partition redid only the mismatches that it found first](migration/a-recovered-partition-redid-only-its-first-mismatches.md)
- [A second migration's first backfill, begun as a redo, went on lending the quarantine key](migration/looms-leads-a-first-backfill-as-a-redo.md)
- [A store that led held five tasks, by lending them](migration/a-leading-store-lent-its-way-past-its-limit.md)
- [admitted-3: replicas that had missed an abort passed an amended stream as sound](migration/admitted-3-replica-answered-before-the-abort.md)
- [amend-4: what 0.2.0 left in the clear was served after the upgrade, and its person became `erased`](migration/amend-4-sealed-wrongly-by-0.2.0.md)
- [amend-5: an assignment that 0.2.0's second migration ignored was not mended](migration/amend-5-ignored-assignment-not-mended.md)
- [amend-7: an added entity made valueless records' keys personal, and live ones stayed clear](migration/amend-7-valueless-key-left-clear.md)
- [amend-11: every erasure in a first migration undid a quarantine key's write-off](migration/amend-11-scrub-undid-write-off.md)
- [An amendment that mended misplaced values left erasures refused](migration/an-amendment-left-erasures-refused.md)
- [anvils-1: a disk that fails the writes of range files doesn't stop its node](migration/anvils-1-failed-writes-of-range-files.md)
- [assayers-1: a hold placed during the search for losses was missed](migration/assayers-1-a-hold-during-the-search.md)
- [assayers-2: a hold on kept purposes refused a first migration](migration/assayers-2-a-hold-on-kept-purposes-refused-too-much.md)
- [barges-1: retirement deletes the plaintext of a range whose every copy was damaged after its first reading](migration/barges-1-damage-after-the-early-reading.md)
- [caveats-2, known-10: an erasure took a field that had been given to someone else](migration/caveats-2-a-reassigned-field.md)
- [caveats-3: a hold from before stamps let a migration begin unchecked](migration/caveats-3-unstamped-holds.md)
- [checks-4: `consumer-missed-type` is raised beside transactions](migration/checks-4-missed-type-alarm-beside-transactions.md)
- [cinders-1: receipts left out the consumers of a stream that was deleted before the switch](migration/cinders-1-stream-deleted-before-the-switch.md)
- [comers-1: `--drop-readmitted` destroyed values under a legal hold](migration/comers-1-dropping-a-held-returner.md)
- [comers-2: with the keepers away, a new policy dropped a returning customer's values unasked](migration/comers-2-unsearched-without-the-keepers.md)
- [comers-3: a returning customer's values were lost while a policy was changing](migration/comers-3-lost-between-readers-and-writers.md)
- [core-2: a leader with no room for the new stream stranded its consumers](migration/core-2-leader-without-ranges.md)
- [core-4: an amendment between two replicas' scrubs made them differ for good](migration/core-4-scrubs-under-two-versions.md)
- [cousins-5: the export of `g.weiß@example.org` withheld all of her values](migration/cousins-5-her-own-values-were-withheld.md)
- [cousins-6, nieces-1, nieces-13: the search for losses had gaps](migration/cousins-6-the-search-for-losses-had-gaps.md)
- [cousins-9 and nieces-9: an export across a change of policy mixed two people's values](migration/cousins-9-an-export-across-two-policies.md)
- [cousins-11, cousins-8, nieces-3, cousins-7: an event with no stamp passed for the first life's](migration/cousins-11-an-unstamped-event-passed-for-the-first-lifes.md)
- [crates-2: in a second migration, an `open` consumer began to get nulls at its cutover](migration/crates-2-nulls-at-a-second-cutover.md)
- [ends-8: an assignment to someone who had withdrawn a purpose destroyed the event](migration/ends-8-assigned-to-someone-who-withdrew.md)
- [erasure-6: `stream delete` trusted a search from before an assignment (also history-1)](migration/erasure-6-stale-search.md)
- [erasure-7: `quarantine destroy` destroyed a held person's event (also history-2)](migration/erasure-7-quarantine-of-the-held.md)
- [erasure-10: `person export` said nothing of quarantined events](migration/erasure-10-export-silent-on-quarantine.md)
- [erasure-14: a follower that was behind was listed as clean](migration/erasure-14-empty-follower-called-clean.md)
- [estate-10: a refused deletion advised a command that does not exist](migration/estate-10-advice-named-no-command.md)
- [field-1: a JavaScript producer's Protobuf event was read as its neighbour](migration/field-1-descriptor-did-not-settle-the-index.md)
- [final-1: an aborted event from before an amendment held up no erasure](migration/final-1-aborted-event-outlives-an-amendment.md)
- [flakes-1: receipts still left out some consumers that an earlier release had removed](migration/flakes-1-removed-but-never-declared-open.md)
- [flakes-2: the switch undid a `consumer purged` that was run during the upgrade](migration/flakes-2-purge-undone-by-the-switch.md)
- [haste-1: after an amendment, an erasure missed an id's other form](migration/haste-1-an-amended-scrub-made-no-keys.md)
- [heirs-2: after a takeover, retirement never ended and `quarantine assign` failed](migration/heirs-2-secret-destroyed-by-the-old-cluster.md)
- [heirs-3: a harmless amendment ended the wait for a wrongly sealed event that had been trimmed](migration/heirs-3-amendment-after-a-trimmed-find.md)
- [heirs-6: a hold that was placed after a trim brought a trimmed event back in a recovery](migration/heirs-6-hold-after-a-trim.md)
- [hunch-4: a `sealed` consumer got plaintext after its cutover](migration/hunch-4-plaintext-after-a-cutover.md)
- [hunch-20: a person became `erased` while a consumer's wrongly sealed record of them still opened](migration/hunch-20-kept-records-sealed-wrongly.md)
- [hunch-23: an amendment after retirement forgot how far scrubs had gone](migration/hunch-23-amendment-after-retirement.md)
- [hunch-93: expired events stayed after their hold was released](migration/hunch-93-released-events-shared-a-range.md)
- [hunch-94: an `open` consumer began to get nulls at its cutover](migration/hunch-94-cutover-hid-quarantined-values.md)
- [hunch-120: deleting a stream with guessed keys while a node was down let erasures finish](migration/hunch-120-node-down-at-a-deletion.md)
- [hunch-122: erasures didn't wait for a `sealed` consumer that an earlier release had removed](migration/hunch-122-sealed-consumer-removed-before-the-upgrade.md)
- [hunch-124: a stretch of large events became one oversized range](migration/hunch-124-ranges-cut-by-offsets.md)
- [hunch-126: trimming a wrongly sealed event let erasures finish while it was on the disks](migration/hunch-126-trimmed-find-still-on-disk.md)
- [hunch-150: a restore from images could destroy quarantined events whose key was alive](migration/hunch-150-history-under-a-later-quarantine-key.md)
- [hunch-154: erasures waited for the misplaced values of a deleted stream until a write-off](migration/hunch-154-amended-copy-of-a-deleted-stream.md)
- [hunch-160: deleting a stream in mid-migration let erasures finish before its assigned events had gone](migration/hunch-160-assigned-event-of-a-deleted-stream.md)
- [hush-2: retirement trusted readings from before a restart](migration/hush-2-retired-on-readings-from-before-a-restart.md)
- [keepsakes-1: a migration destroyed damaged events that name someone who had withdrawn a purpose](migration/keepsakes-1-named-people-of-assigned-events.md)
- [keepsakes-2: an amendment moved kept values under a key that had gone](migration/keepsakes-2-amendment-skipped-the-loss-check.md)
- [keepsakes-3: the search for renamed ids passed over version 1 policies](migration/keepsakes-3-version-1-was-not-searched.md)
- [laggards-1: a starved node kept a task that another had done](migration/laggards-1-taken-task-kept-its-place.md)
- [last-1: after a takeover, the migration that `quarantine assign` asked for was refused](migration/last-1-nothing-to-migrate-after-a-takeover.md)
- [last-2: a purge during an upgrade made receipts leave out a consumer that read on](migration/last-2-purged-while-still-open.md)
- [last-3, lead-14: `quarantine destroy` and `--override-holds` took events that an amendment had attributed](migration/last-3-override-took-an-amended-event.md)
- [lead-7: no erasure waited for a range file that was still being written](migration/lead-7-erasure-passed-a-draft.md)
- [lead-8, lead-9 and lead-10: the search after an upgrade, and the disks that it did not read](migration/lead-8-searches-missed-disks.md)
- [ledgers-2: during an upgrade, a search that had stopped early passed for a whole one](migration/ledgers-2-stopped-search-passed-for-whole.md)
- [load-3: retirement called running nodes silent](migration/load-3-busy-nodes-called-silent.md)
- [looms-1: a backfill with `--max-rate` never ends while a replica is over 300 ms away](migration/looms-1-a-limit-and-a-distant-replica.md)
- [looms-3, looms-4: a range whose copy fails is sealed again, and every try stays on disk](migration/looms-3-late-copies-are-sealed-again.md)
- [looms-5: a job took a pilot for the whole cutover](migration/looms-5-a-job-took-a-pilot-for-the-cutover.md)
- [migration-2: `erased` with the person's plaintext on three disks](migration/migration-2-stale-scrub-stamps.md)
- [migration-4: a retirement was replayed on restored partitions](migration/migration-4-retirement-replayed.md)
- [migration-7: a cutover was accepted onto a partition with nothing sealed](migration/migration-7-cutover-onto-nothing.md)
- [migration-9: erasures caused false mismatches in a second migration](migration/migration-9-false-mismatch.md)
- [migration-11: the erasure topic could be migrated](migration/migration-11-erasure-topic-migrated.md)
- [migration-12: a trimmed event held every erasure](migration/migration-12-trimmed-finding.md)
- [migration-13: added partitions falsified a finished migration's report](migration/migration-13-added-partitions-in-report.md)
- [migration-15: `migrate retire` on a paused migration never returned](migration/migration-15-retire-while-paused.md)
- [migration-16: a stage's end could be applied to a new stream of the same name](migration/migration-16-stage-of-a-namesake.md)
- [moves-1: a migration destroyed kept values by moving them to another kept purpose](migration/moves-1-kept-values-moved-to-an-unused-purpose.md)
- [notaries-1: an amendment went round the search for losses](migration/notaries-1-an-amendment-skips-the-search.md)
- [notaries-2: naming an erased person destroyed a held person's damaged event](migration/notaries-2-an-erased-person-in-a-held-event.md)
- [notaries-3: a first migration had no search for losses](migration/notaries-3-a-first-migration-is-not-searched.md)
- [owned-4: a check in memory counted as reading a file back](migration/owned-4-a-check-in-memory-counted-as-a-read-back.md)
- [owned-16: some reads of the wrong stream would raise no alarm](migration/owned-16-reads-and-tails-that-go-unjudged.md)
- [owned-54: `quarantine show` of a huge event runs a small node out of memory](migration/owned-54-a-shown-event-takes-no-room.md)
- [owned-56: an unfinished search can answer 504, and not the documented 503](migration/owned-56-an-unfinished-search-answers-504.md)
- [quills-1 and quills-3: two erasures got past the guard of other people's values](migration/quills-1-two-ways-past-the-guard-of-others-values.md)
- [quorum-3: a partition that missed one of two amendments destroyed a living person's values](migration/quorum-3-missed-amendment.md)
- [quorum-5: a restored partition deleted its plaintext though the keys of its sealed copy were lost](migration/quorum-5-retired-without-keys.md)
- [rescue-2: the search after an upgrade passed an event that may hide someone](migration/rescue-2-finding-missed-by-search.md)
- [rescue-15: after an upgrade, readers got erased values that the search had found](migration/rescue-15-found-values-served.md)
- [rescue-16: the search after an upgrade missed a renamed Avro person](migration/rescue-16-renamed-person-missed.md)
- [rows-1: after a restore from images, an erased person's assigned event was served again](migration/rows-1-assignment-lost-in-recovery.md)
- [rows-2: after a restore from images, a living person's assigned event was destroyed](migration/rows-2-assigned-event-destroyed.md)
- [rows-8: a restore from images undid `quarantine destroy`, and `stream trim`](migration/rows-8-destroyed-quarantine-came-back.md)
- [runbook-3: a second migration destroyed a living person's value](migration/runbook-3-second-migration-masked-source.md)
- [runbook-6: after a redo, `migrate rollback` discarded the backfill](migration/runbook-6-rollback-after-redo.md)
- [runbook-7: an erased person's assigned event showed their newly personal fields](migration/runbook-7-assigned-event-unmasked.md)
- [runbook-11: writing off a quarantine key covered every later event too](migration/runbook-11-written-off-quarantine.md)
- [runbook-13: migrating again with an amended policy did nothing](migration/runbook-13-amended-policy-migrated-nothing.md)
- [sealing-14: a padded length made a mismatch that nothing cleared](migration/sealing-14-padded-varint-mismatch.md)
- [seals-2: a second migration over midnight reported false mismatches](migration/seals-2-false-mismatch-after-midnight.md)
- [seams-1: a replica that had moved away from a node that was down was not searched](migration/seams-1-moved-replica-was-not-searched.md)
- [sextons-1: a migration that gives a second person a purpose destroys damaged events](migration/sextons-1-purpose-for-a-second-person.md)
- [sextons-2: a migration destroys undeclared fields of held or kept people](migration/sextons-2-undeclared-field-changes-key.md)
- [shelves-1: deleting a stream with guessed keys stopped every erasure](migration/shelves-1-guessed-keys-outlive-their-stream.md)
- [shelves-4: erasures didn't wait for a `sealed` consumer that came during the second migration, or had gone before it](migration/shelves-4-sealed-consumers-missed.md)
- [shelves-6: erasures didn't wait for kept records if the second migration began before the upgrade](migration/shelves-6-second-migration-at-the-upgrade.md)
- [shelves-7: `person export` didn't decode a message that `message_indexes` names](migration/shelves-7-export-ignored-message-indexes.md)
- [shifts-1: two starved nodes took each other's audits](migration/shifts-1-starved-nodes-lent-to-each-other.md)
- [slots-1: an overdue audit waited while slow sealing had every slot](migration/slots-1-overdue-audit-had-no-slot.md)
- [sparks-3: a restored event was in no quarantine list once one of its people was erased](migration/sparks-3-restored-event-in-no-list.md)
- [sparks-4: an assignment destroyed the values of the person it was made to](migration/sparks-4-assignment-beside-the-erased.md)
- [storage-6: deleting a replica in mid-backfill halted nodes](migration/storage-6-deletion-raced-writers.md)
- [storm-2: retirement deleted plaintext on a proof from before the keys were lost](migration/storm-2-retired-on-an-old-proof.md)
- [storm-25: an erasure does not wait for a range file that a stopped task left behind](migration/storm-25-unrecorded-range-file.md)
- [taps-4: an erasure during a second migration of Protobuf raised a false mismatch](migration/taps-4-erased-field-left-out.md)
- [tools-1: `healthy` did not wait for migrated history](migration/tools-1-healthy-without-history.md)
- [trials-4: a migration that added a purpose destroyed assigned events](migration/trials-4-migration-destroyed-assigned-events.md)
- [trials-14: `person export` gave a quarantined event blank, and didn't say why](migration/trials-14-export-silent-on-quarantined-event.md)
- [vaults-1: deleting a stream in its first migration let erasures finish while a stopped node had it](migration/vaults-1-scrubbed-disk-at-a-deletion.md)
- [vaults-2: a stream that was deleted before the upgrade's search ended left its sealed consumers out of receipts](migration/vaults-2-deleted-before-its-search.md)
- [vigil-6: repeating `migrate rollback` discarded the whole backfill](migration/vigil-6-repeated-rollback.md)
- [weighers-1: an upgrade in mid-backfill gave a mismatch with no cause](migration/weighers-1-a-mismatch-with-no-cause.md)
- [wills-1: a migration put held or clear values under a withdrawn key](migration/wills-1-held-and-clear-values-under-a-withdrawn-key.md)

## node

- [access-1: a removed administrator's request was carried out a minute later](node/access-1-late-request.md)
- [access-5: two stalled uploads stopped a node's admin API](node/access-5-stalled-uploads.md)
- [bilges-3: several exports at once stopped small nodes](node/bilges-3-exports-at-once.md)
- [brims-1: a paused export held up its user's backups](node/brims-1-a-paused-export.md)
- [charters-8, owned-10, and the rest of wardens-3 and wardens-4: tokens were trusted too widely](node/charters-8-tokens-were-trusted-too-widely.md)
- [disks-11: a disk quota stopped the node](node/disks-11-quota.md)
- [disks-13: a leader whose disk blocked reads kept its partitions](node/disks-13-blocked-reads.md)
- [estate-6: a user with no grant saw every stream's name and size](node/estate-6-streams-named-in-metrics.md)
- [heaths-4, charters-2: a `client_tls` chain that clients refuse is taken up, with no alarm](node/heaths-4-a-chain-that-clients-refuse.md)
- [heaths-5: renewed `client_tls` files with an unchanged time of modification are never read](node/heaths-5-renewed-files-with-the-same-time.md)
- [latches-3: one client with no token can shut everyone out of the admin port](node/latches-3-idle-connections-fill-the-admin-port.md)
- [latches-4, latches-5: admin requests are checked only after they have taken memory and disk](node/latches-4-requests-are-judged-after-their-cost.md)
- [latches-6: a removed user's list was erased after `user remove` had returned](node/latches-6-a-right-was-checked-once.md)
- [ledger-1: a request that its sender had given up on was carried out later](node/ledger-1-release-read-late.md)
- [moors-6: one place passed for two zones](node/moors-6-one-place-in-two-zones.md)
- [pumps-1: exporting an event near the limit stopped small nodes](node/pumps-1-export-of-a-huge-event.md)
- [registry-15: a person whose id has half a surrogate pair could not be erased](node/registry-15-half-a-surrogate.md)
- [stevedores-1: a backup of large events failed over a slow link](node/stevedores-1-a-slow-reader-was-cut-off.md)
- [stokers-1: a backup of large events stopped small nodes](node/stokers-1-a-backup-of-large-events.md)
- [wardens-3: an unverified address passed for a user on the admin API](node/wardens-3-an-unverified-address-named-a-user.md)
- [wardens-4: tokens that were meant for Kafka or another application worked on the admin API](node/wardens-4-tokens-meant-for-others.md)
- [wardens-5: a renewed certificate could shut every client out, with no alarm](node/wardens-5-certificates-as-people-save-them.md)
- [wards-4: a cut-off node showed its status to a removed administrator](node/wards-4-cut-off-node-answered-a-removed-user.md)
- [wards-8: `/metrics/cluster` showed a stream without `monitor`](node/wards-8-metrics-without-monitor.md)
- [wickets-2: a token for two trusted audiences was refused](node/wickets-2-a-token-for-two-audiences.md)

## partitions

- [A leader that started slowly wrote without a lease](partitions/a-slow-start-outlasted-a-new-leaders-grace.md)
- [atoms-1 to atoms-4: reads that meet an open transaction](partitions/atoms-1-atoms-2-atoms-3-atoms-4-behind-an-open-transaction.md)
- [bilges-1: one producer of events near the limit stopped small nodes](partitions/bilges-1-huge-events-on-small-nodes.md)
- [buckets-8: a restored commit counted for nobody](partitions/buckets-8-restored-commit.md)
- [buckets-9: the lag was wrong for a commit inside a takeover's gap](partitions/buckets-9-commit-inside-a-gap.md)
- [clients-3: a filtered replay made no progress beside readers of the tail](partitions/clients-3-shared-name-replay.md)
- [clients-6: good events were refused after 32,768 bad ones](partitions/clients-6-epoch-wrap.md)
- [clients-10: a refused request was partly written at the marker](partitions/clients-10-partly-written.md)
- [core-1: a paused leader wrote plaintext after `migrate writers`](partitions/core-1-deposed-leader-wrote-plaintext.md)
- [couriers-7: a consumer that was given more types skipped wanted events](partitions/couriers-7-wider-filter-skipped-events.md)
- [crates-6: after a takeover, an import that was made again gave out the lost stream's offsets](partitions/crates-6-import-after-a-takeover.md)
- [Disks that a recovery had given up acknowledged an event](partitions/given-up-disks-took-an-event.md)
- [disks-2: a sector that could not be read was never mended](partitions/disks-2-unreadable-sector.md)
- [disks-3: damage in a replica's oldest file could never be mended after a trim](partitions/disks-3-dead-entries.md)
- [disks-4: cut-off nodes deleted events by a retention that had been lifted](partitions/disks-4-lifted-retention.md)
- [disks-6: the end of a quiet log could not be mended after a change of leader](partitions/disks-6-end-of-quiet-log.md)
- [disks-7: a quiet partition's last file never expired after a change of leader](partitions/disks-7-last-file-kept.md)
- [drovers-3: kafkajs lost count of its sequences between two leaders](partitions/drovers-3-kafkajs-lost-count-between-two-leaders.md)
- [drovers-4: kafkajs sends an acknowledged partition again](partitions/drovers-4-kafkajs-sends-an-acknowledged-partition-again.md)
- [estate-2, screens-1: lag went by what was sent, and not by what was handled](partitions/estate-2-lag-ignored-commits.md)
- [executors-2: the lag was wrong for a consumer that was not tied to its group](partitions/executors-2-consumer-apart-from-its-group.md)
- [feeds-3: a wanted event that a hold kept made a filtered consumer skip it](partitions/feeds-3-kept-event-counted-as-deleted.md)
- [feeds-4: a filtered Sarama consumer skipped wanted events after retention](partitions/feeds-4-sarama-resets-below-start.md)
- [final-2: one refused event stalled a transactional librdkafka producer](partitions/final-2-librdkafka-stalls-after-a-refusal.md)
- [final-5: a pass of compaction that can't fit stops its nodes' appends](partitions/final-5-pass-fills-the-disks.md)
- [flocks-2: a member with nothing to commit gave its group a false lag](partitions/flocks-2-idle-member-gave-its-group-a-false-lag.md)
- [flocks-4: a consumer that stopped before its first commit had no lag](partitions/flocks-4-exit-before-the-first-commit.md)
- [guilds-4: once compaction was turned on, a filtered consumer skipped wanted events](partitions/guilds-4-filter-reset-by-compaction.md)
- [guilds-6: migrating a table that was within `retention.bytes` deleted most of its rows](partitions/guilds-6-migrated-table-over-its-size.md)
- [haste-2: on busy cores, a migration makes producers retry](partitions/haste-2-slow-keepers-move-leaders.md)
- [heaps-1: expired events stayed on a disk after one failed unlink](partitions/heaps-1-failed-unlink.md)
- [history-4: a cached page outlived an assignment and its erasure](partitions/history-4-page-from-before-an-assignment.md)
- [hunch-62: retention that was switched on just after a hold could miss it](partitions/hunch-62-retention-just-after-a-hold.md)
- [hunch-70: a deleted import's events could enter a new stream of its name](partitions/hunch-70-late-load-into-a-namesake.md)
- [hunch-123, screens-2: a partition that a consumer never fetched was not watched for it](partitions/hunch-123-partition-never-fetched.md)
- [hunch-141: a producer was refused by the namesake of a stream that never had an event](partitions/hunch-141-namesake-of-an-empty-stream.md)
- [kafka-1: a batch was reported delivered and never stored](partitions/kafka-1-overtaken-batch.md)
- [kafka-2: a filtered consumer skipped wanted events after retention](partitions/kafka-2-filtered-commit.md)
- [kafka-3: running consumers missed the first events of a stream that was made again](partitions/kafka-3-remade-stream.md)
- [kafka-6: one request within the limits stopped a node](partitions/kafka-6-costly-requests.md)
- [kafka-8: a record that Java can't parse was acknowledged](partitions/kafka-8-padded-varint.md)
- [kafka-9: a Java producer was refused by a healthy cluster after an outage](partitions/kafka-9-gap-after-expiry.md)
- [kafka-12: the check of kafkajs's repeats refused for ever, or finally](partitions/kafka-12-kafkajs-repeats.md)
- [known-7: a stranded consumer's alarm ended when the cluster restarted](partitions/known-7-positions-lost-at-restart.md)
- [known-10: retention deleted events that might be a held person's](partitions/known-10-retention-of-unknown-people.md)
- [known-11: memory that nothing bounded on a log node](partitions/known-11-unbudgeted-reads.md)
- [known-13: seven smaller faults that the manual admitted](partitions/known-13-smaller-faults.md)
- [ladders-1: a commit from before an upgrade counted for nobody](partitions/ladders-1-commit-from-before-the-switch.md)
- [lamps-2: a consumer that an open transaction held up showed no lag](partitions/lamps-2-held-by-a-transaction.md)
- [lead-22: a long trim made a filtered group skip an event](partitions/lead-22-long-trim-behind-a-filter.md)
- [lead-23: a stream that was made again reused offsets, after a thousand other deletions](partitions/lead-23-forgotten-names.md)
- [leads-1: a kafkajs send was acknowledged and never stored](partitions/leads-1-repeat-of-expired.md)
- [leads-2: a recovered partition served an erased person in the clear](partitions/leads-2-served-before-policy.md)
- [leads-7: one erasure stopped `sealed` readers in a second migration](partitions/leads-7-sealed-readers-stopped.md)
- [legacy-5: a `sealed` consumer got erased events of another type after the upgrade](partitions/legacy-5-union-type-while-searched.md)
- [load-2: a burst drowned in its own retries, and a flood shut out a quiet producer](partitions/load-2-burst-drowned-in-its-retries.md)
- [looms-2: a reply outlived its route](partitions/looms-2-a-reply-outlived-its-route.md)
- [menders-2: a producer that reconnects after every refusal stays stuck after lost events (open)](partitions/menders-2-a-producer-that-always-reconnects.md)
- [migration-6: a filtered consumer lost a whole type at its cutover](partitions/migration-6-type-lost-at-cutover.md)
- [operator-5: a partition that was added after the images gave out its offsets again](partitions/operator-5-added-partition-offsets.md)
- [owned-5: after a hold's release, retention by size deleted live events early](partitions/owned-5-a-release-pushed-live-events-out.md)
- [owned-6, owned-11: a timestamp chose a life in silence](partitions/owned-6-a-timestamp-chose-a-life-in-silence.md)
- [owned-21: if every log node restarts while the keepers are away, `sealed` consumers wait at live events](partitions/owned-21-sealed-readers-need-the-hash-key.md)
- [panels-5: a dead consumer looked well behind an event that was stamped ahead](partitions/panels-5-age-by-timestamp-alone.md)
- [panels-7: a consumer that had read everything was shown as behind](partitions/panels-7-aborted-offsets-were-lag.md)
- [pipes-6: a running consumer on `latest` still lost the first events of a remade stream](partitions/pipes-6-remade-stream-served-too-soon.md)
- [proofs-9: a misdated file expired by a retention that had been lengthened](partitions/proofs-9-a-misdated-file-expired-by-a-retention-that-had-been-lengthened.md)
- [proofs-15: a refused alteration advised deleting the stream](partitions/proofs-15-a-refused-alteration-advised-deleting-the-stream.md)
- [quills-2: after a readmission, a Streams job died at the customer's masked event](partitions/quills-2-a-store-refused-a-masked-event.md)
- [quorum-1: a stream made since the images gave its offsets out again (also quorum-2)](partitions/quorum-1-forgotten-partitions.md)
- [quorum-6: a recovered partition sealed appends by a policy that had been replaced](partitions/quorum-6-sealed-by-replaced-policy.md)
- [reckoners-3: a stream that was made again reused offsets that a recovery had reached](partitions/reckoners-3-skips-beyond-the-slack.md)
- [record-1: an aborted event raised consumer-missed-type](partitions/record-1-an-aborted-event-raised-consumer-missed-type.md)
- [relics-3: a fenced cluster called records invalid, and itself a drill](partitions/relics-3-fenced-cluster-called-itself-a-drill.md)
- [remade-1: a Sarama group that was set to the start of a remade stream skipped its first events](partitions/remade-1-start-moved-under-a-commit.md)
- [remade-2: a recovered stream that was deleted and made again gave offsets out again](partitions/remade-2-owed-skip-forgotten.md)
- [remade-3: a stream that was twice deleted without a leader was made again at the same offsets](partitions/remade-3-two-silent-deletions.md)
- [remade-4: a consumer on `latest` still lost the first events of a remade stream](partitions/remade-4-reset-while-empty.md)
- [remade-6: `stream delete` said that the change was made, and the stream was still there](partitions/remade-6-mark-called-the-change.md)
- [remade-7: an amendment in a well cluster failed appends](partitions/remade-7-amendment-refused-appends.md)
- [runbook-5: retention deleted new events that had no timestamp](partitions/runbook-5-undated-events.md)
- [runbook-9: a consumer that crashed at one event, over and over, looked well](partitions/runbook-9-crash-loop-looked-well.md)
- [runbook-12: a stalled consumer of a newly named type raised no alarm](partitions/runbook-12-new-type-never-stalled.md)
- [scrolls-1: a stream acknowledged appends as its deletion was committed](partitions/scrolls-1-appends-as-a-deletion-commits.md)
- [sealing-8: a zstd batch was acknowledged that nothing could read](partitions/sealing-8-zstd-window.md)
- [seals-5: a consumer that had yet to move got expired anonymous values](partitions/seals-5-expired-history-served-until-retirement.md)
- [sextons-4: a consumer that was removed and declared again skipped deleted events](partitions/sextons-4-namesake-of-a-removed-consumer.md)
- [spanners-5, scrolls-3, wedges-7, wedges-4, wedges-8: deletions came back with an older log](partitions/spanners-5-deletions-came-back.md)
- [squalls-2: a long trim said that its partition was not available](partitions/squalls-2-long-trim-blamed-the-cluster.md)
- [stokers-2: a consumer was judged by another consumer's group](partitions/stokers-2-judged-by-anothers-group.md)
- [storm-21: an answer from before an assignment was sent after its person's erasure](partitions/storm-21-answer-from-before-an-assignment.md)
- [storm-24: a leader whose clock was behind refused events that were stamped rightly](partitions/storm-24-refused-by-a-slow-clock.md)
- [storm-29: a consumer took minutes to cross a recovery's gap](partitions/storm-29-a-gap-took-minutes-to-cross.md)
- [strains-1: one consumer of many partitions stopped every log node](partitions/strains-1-pages-of-many-partitions.md)
- [strains-4: compressed appends stopped their leader](partitions/strains-4-compressed-appends.md)
- [stress-3: one consumer of many large events stopped every node](partitions/stress-3-many-large-pages.md)
- [stress-4: two batches that named many people stopped the cluster](partitions/stress-4-many-mentions.md)
- [stress-8: with two disks full, retention could not make room](partitions/stress-8-two-full-disks.md)
- [tables-2: a cached page brought a deleted row back](partitions/tables-2-cached-page-outlived-a-pass.md)
- [tables-4: a record with an erased key was hidden with other people's values](partitions/tables-4-hidden-rows.md)
- [tellers-3: small appends that each covered many partitions ran their leader out of heap](partitions/tellers-3-many-tiny-batches.md)
- [tides-1: new consumers from the start starved one that was catching up](partitions/tides-1-new-readers-starved-a-late-one.md)
- [trails-9: appends that waited for keys held up all others](partitions/trails-9-waiting-in-the-sealing-room.md)
- [trails-11: a stream that was deleted under 0.2.0 has its offsets used again](partitions/trails-11-deleted-under-0.2.0.md)
- [wharves-4: a late reader that meets a new leader is served as a replay](partitions/wharves-4-a-late-reader-meets-a-new-leader.md)
- [wire-5: a filtered kafkajs consumer skipped events at a change of leader](partitions/wire-5-filtered-commit-under-another-leader.md)
- [wrecks-1: ten unused groups kept a consumer's real one from being noted](partitions/wrecks-1-unused-groups-filled-the-row.md)
- [zones-2: on hundreds of small nodes, producers retry](partitions/zones-2-retries-in-a-large-cluster.md)

## policy-tools

- [access-3: the `admin` grant alone read sealed values, with no audit record](policy-tools/access-3-survey-reads-values.md)
- [amend-10: drafts left a date of birth and an account number clear](policy-tools/amend-10-steady-ids-and-times.md)
- [defaults-3: a draft let one person's erasure destroy another's values](policy-tools/defaults-3-drafts-that-quarantine.md)
- [field-2 to field-7, field-9 and estate-4: a person with two ids, or an id that nobody would type](policy-tools/field-2-ids-that-an-erasure-misses.md)
- [forms-1 and forms-2: id warnings that could not be settled, and second ids that drew none](policy-tools/forms-1-more-ids-that-an-erasure-misses.md)
- [forms-4: a check read an amendment as another version than `policy apply` did](policy-tools/forms-4-checked-as-another-version.md)
- [lodgers-5: `policy check --strict` fails on a second id that the policy has linked](policy-tools/lodgers-5-a-linked-second-id-still-warns.md)
- [runbook-8: `policy check` missed the finding that held an erasure](policy-tools/runbook-8-check-missed-finding.md)
- [sealing-11: drafts listed personal fields as clear, with nothing under `unsure`](policy-tools/sealing-11-silent-clear-fields.md)

## raft

- [anvils-2, wedges-5: replaced disks, and images after many empty starts, passed for current](raft/anvils-2-replaced-disks-passed-for-current.md)
- [charters-6: on btrfs, a node whose disk fills stops](raft/charters-6-a-full-btrfs-disk.md)
- [clocks-2: `partition recover` threw away an acknowledged event that the survivor had](raft/clocks-2-recovery-drops-acknowledged-event.md)
- [clocks-4: with two of five nodes down, a restart of a third stopped groups that had a running majority](raft/clocks-4-restart-beside-a-lost-group.md)
- [disks-1: one failed write made a node drop acknowledged events from its journal](raft/disks-1-failed-write.md)
- [disks-8: damage outside partitions' entries gathered unseen](raft/disks-8-unpatrolled-files.md)
- [disks-9: one busy partition stopped the patrol of all others](raft/disks-9-busy-partition.md)
- [disks-10: a node whose journal was deleted stayed sound](raft/disks-10-deleted-journal.md)
- [dusk-1: putting the newest disks back does not bring the partitions back](raft/dusk-1-newest-disks-judged-old.md)
- [founders-1: after every machine but one keeper has started without its mount, no group has a leader](raft/founders-1-all-but-one-keeper-without-mounts.md)
- [hauliers-2: in a grown cluster, a replica that came from a snapshot stopped its node on one damaged file](raft/hauliers-2-grown-group-and-a-snapshot.md)
- [hunch-60: an image of a disk with no byte free passed for the disk](raft/hunch-60-count-on-a-full-disk.md)
- [hunch-61: entries that a full disk had refused came back after a power cut](raft/hunch-61-refused-entries-return.md)
- [hunch-110: a witness whose clock had stood still vouched for an old disk](raft/hunch-110-paused-witness-vouched.md)
- [hunch-111: a disk that was vouched for voted on after it was shown to be old](raft/hunch-111-old-disk-voted-on.md)
- [hunch-112: a fetched snapshot that could not be renamed stopped its node](raft/hunch-112-snapshot-that-cannot-be-renamed.md)
- [hunch-152: an image of a disk in doubt could be trusted](raft/hunch-152-image-of-a-disk-in-doubt.md)
- [joiners-1: a damaged entry that no other replica has can stop a group](raft/joiners-1-damaged-only-copy.md)
- [known-2: one restored disk could lose committed entries, if a witness had seen a refused connection](raft/known-2-hidden-run.md)
- [known-5: a replica took messages before it had started](raft/known-5-message-before-start.md)
- [ladders-3: a node with a full disk exited at its first start on a new release](raft/ladders-3-upgrade-on-a-full-disk.md)
- [legatees-13: a cluster's first node would not mend a damaged file](raft/legatees-13-grown-group-stopped-on-damage.md)
- [platters-1: keepers that had gone back to 0.6.0 were taken for old copies at the next upgrade](raft/platters-1-a-keeper-that-went-back-was-old.md)
- [platters-3, -2: starts without mounts cost a recovery, or the cluster](raft/platters-3-starts-without-mounts.md)
- [rescue-10: an upgrade from 0.1.0 during a backfill never became `healthy`](raft/rescue-10-lane-unknown-to-first-release.md)
- [Serving a snapshot halted the node](raft/serving-a-snapshot-halted-the-node.md)
- [storage-2: a restart just after a restore hid the rollback](raft/storage-2-restart-hides-rollback.md)
- [storage-3: deleting one empty file dropped acknowledged events](raft/storage-3-deleted-revision.md)
- [storage-9: a disk that was ever restored could not found a partition while another node was down (also promises-4)](raft/storage-9-restored-founder.md)
- [storm-1: a recovery committed entries that a successor had replaced](raft/storm-1-recovery-committed-a-deposed-leaders-entries.md)
- [storm-23: a disk was struck off while its journal still had the old stream](raft/storm-23-journal-of-a-removed-replica.md)
- [storm-28: a recovered partition had no leader after further faults](raft/storm-28-recovered-partition-without-a-leader.md)
- [strains-2: a node whose syncs stalled ran out of memory](raft/strains-2-stalled-syncs.md)
- [vigil-4: one disk that was restored from an image of a cleanly stopped node lost acknowledged events](raft/vigil-4-image-of-a-clean-stop.md)
- [wrecks-2: a recovery's lone survivor led no more after a restart](raft/wrecks-2-lone-survivor-stayed-unproven.md)

## reader

- [access-2: revoking `quarantine` didn't reach a running reader library](reader/access-2-cached-quarantine-key.md)
- [amend-6: the reader library still opened an event that 0.2.0 had assigned](reader/amend-6-earlier-assignments.md)
- [couriers-3: a Streams `GlobalKTable` gave living people's values as nulls](reader/couriers-3-global-table-lost-its-seals.md)
- [couriers-4: through the library, an erased person's tombstone deleted another row](reader/couriers-4-an-erased-persons-tombstone-deleted-another-row.md)
- [couriers-5: an erasure made the library drop a derived record's key](reader/couriers-5-erasure-marked-a-derived-record.md)
- [guilds-3: `OpeningDeserializer` gave living people's keys with nulls in them](reader/guilds-3-deserializer-left-blanks-in-keys.md)
- [guilds-5: after a second migration, the library opened an erased person in an archive](reader/guilds-5-quarantine-key-lent-after-a-migration.md)
- [guilds-8: a record that the consumer's deserializer rejected was left half open](reader/guilds-8-dead-letter-was-half-open.md)
- [hunch-63: an erasure could pass a reader whose first renewal went unanswered](reader/hunch-63-first-lease-unanswered.md)
- [lenses-1: the largest `shredlog.patience.ms` failed every sealed record](reader/lenses-1-longest-patience-overflowed.md)
- [lenses-2: a respaced copy of a sealed record passed through with its nulls](reader/lenses-2-respaced-copy-passed-with-nulls.md)
- [lenses-3: a copy under another key had a person's id spliced into that key](reader/lenses-3-rekeyed-copy-got-a-corrupt-key.md)
- [lenses-4: a tombstone bypasses the deserializer's check of keys](reader/lenses-4-tombstones-bypass-the-deserializer.md)
- [operations-4: the reader library ignored `quarantine assign`](reader/operations-4-assigned-records.md)
- [pipes-3: the reader library hung for good if its node was cut off in the middle of an answer](reader/pipes-3-reader-hangs-in-an-answer.md)
- [remnants-5: once its stream was deleted, an archive's erased boolean key hid a living entry](reader/remnants-5-boolean-keys-of-a-deleted-stream.md)
- [scribes-1: a converted store that had no timestamps gave unmarked nulls](reader/scribes-1-converted-store-without-timestamps.md)
- [seals-1: an erased person's rows replaced a living person's](reader/seals-1-an-erased-persons-rows-replaced-a-living-persons.md)
- [seals-6: the library threw for good on a plaintext record with forwarded headers](reader/seals-6-forwarded-headers-stopped-the-library.md)
- [sextons-3: a Streams job that kept its old state folder got unmarked nulls](reader/sextons-3-state-folder-without-headers.md)
- [sextons-6: after an erasure, the library marked a copy that had another key wrongly](reader/sextons-6-erased-copy-under-another-key.md)
- [taps-1: the reader library could not open a record with a header name that is not UTF-8](reader/taps-1-header-name-not-utf8.md)

## sealing

- [admitted-6: an event whose id was renamed was taken for anonymous](sealing/admitted-6-renamed-id-was-anonymous.md)
- [aims-1: events that named someone in an unexpected form were taken as anonymous](sealing/aims-1-named-events-taken-as-anonymous.md)
- [aims-2: a second migration could still lose what it was moving to a kept purpose](sealing/aims-2-kept-values-lost-in-a-second-migration.md)
- [aims-3: erasing one purpose took a living person's undeclared field](sealing/aims-3-erasing-a-purpose-took-an-undeclared-field.md)
- [amend-2: an amendment named a quarantined event's person, and the new stream still served her](sealing/amend-2-further-id-not-masked.md)
- [amend-3: leaving an entity to `"*"` changed its people's `kind`](sealing/amend-3-kind-changed-through-any-type.md)
- [apps-1: a nested Protobuf message after a map was read as its neighbour](sealing/apps-1-nested-message-index.md)
- [apps-4: one erasure stopped a job that copies a stream](sealing/apps-4-copy-of-an-erased-event.md)
- [apps-5: a renamed person's values went to the other person as drift](sealing/apps-5-renamed-person.md)
- [assayers-3: an id that moved into a header's JSON outlived its erasure](sealing/assayers-3-an-id-under-a-headers-name.md)
- [assayers-4: one event of 220 kB took a sealing thread for 22 s](sealing/assayers-4-a-long-name-over-a-long-list.md)
- [caveats-1: three faults of schemas that only the manual admitted](sealing/caveats-1-three-faults-of-schemas.md)
- [couriers-2: a job that forwarded `shredlog-row` was refused](sealing/couriers-2-forwarded-row-mark-was-refused.md)
- [defaults-1: a policy with no `version` stored an undeclared field in the clear](sealing/defaults-1-no-version.md)
- [drift-1: a second person's renamed top-level id passed for the first person's field](sealing/drift-1-renamed-top-level-id.md)
- [drovers-1: an erasure stops a sink that reads its headers as Connect's JSON](sealing/drovers-1-a-sinks-header-converter.md)
- [drovers-2: three policies under which an erasure stops a Connect sink](sealing/drovers-2-three-shapes-that-stop-a-sink.md)
- [ends-11: under `ignore-case`, an undeclared field went under a purpose's key](sealing/ends-11-drift-under-a-purposes-key.md)
- [erasure-8: erasing a hexadecimal id dropped a living person's later values](sealing/erasure-8-hexadecimal-tombstone.md)
- [estate-3: one erasure killed a Connect sink](sealing/estate-3-erasure-killed-a-connect-sink.md)
- [feeds-1: an undeclared Avro or Protobuf field was stored in the clear if it looked empty](sealing/feeds-1-undeclared-empty-values.md)
- [feeds-6: after the upgrade, an Avro schema that 0.2.0 held no longer compiled](sealing/feeds-6-held-schema-did-not-compile.md)
- [herons-3, -6: reused schema ids that no comparison listed](sealing/herons-3-reused-ids-that-no-comparison-listed.md)
- [history-5: `person export 17.0` found nothing of person 17](sealing/history-5-whole-numbers.md)
- [hoppers-1, hoppers-2: a `--by-key` store refuses people whom its input names, and kills a Streams job](sealing/hoppers-1-a-by-key-store-refuses-known-people.md)
- [hunch-21: the search after an upgrade passed over values of one or two bytes](sealing/hunch-21-short-values-missed-by-search.md)
- [hunch-22: a person who was renamed in framed JSON went to the other as drift](sealing/hunch-22-renamed-person-in-framed-json.md)
- [hunch-91: an id of combining marks took minutes to seal](sealing/hunch-91-id-of-combining-marks.md)
- [hunch-92: a Protobuf descriptor with a field of no type gave "Internal error"](sealing/hunch-92-field-of-no-type.md)
- [hunch-130: a scrubbed event was attributed otherwise than its original](sealing/hunch-130-masked-event-changed-owners.md)
- [hunch-131: an erased key was all that linked another person to their value](sealing/hunch-131-erased-key-linked-another.md)
- [hunch-132: a damaged Protobuf event showed an erased person whose id came after the damage](sealing/hunch-132-id-after-protobuf-damage.md)
- [hunch-133: an event was refused for an id that its JSON schema didn't list](sealing/hunch-133-id-unlisted-by-json-schema.md)
- [hunch-134: the list of erased paths could be thousands of times its event's size](sealing/hunch-134-vast-list-of-erased-paths.md)
- [hunch-135: the type was read from an entry that a later one replaces](sealing/hunch-135-type-under-a-repeated-key.md)
- [hunch-136: an erased boolean key hides another entry from decoders](sealing/hunch-136-erased-boolean-key.md)
- [latches-1, latches-2: some long ids cost the square of their length](sealing/latches-1-long-ids-cost-their-square.md)
- [ledgers-1: a policy with no version, given to a takeover, was version 1](sealing/ledgers-1-takeovers-policy-was-version-1.md)
- [legacy-4: the upgrade masked a living person whom 0.2.0 had sealed rightly](sealing/legacy-4-masked-though-rightly-sealed.md)
- [migration-1: after an amendment an erased person stayed readable, and a living one was lost](sealing/migration-1-amendment-changed-owner.md)
- [migration-5: masking twice took a living person's values](sealing/migration-5-masking-twice.md)
- [migration-10: one guest's bid blocked a migration, and every erasure](sealing/migration-10-values-with-no-id.md)
- [notaries-4: an id that moved within embedded JSON outlived its erasure](sealing/notaries-4-an-id-moved-inside-a-string.md)
- [pipes-2: a Protobuf field that the schema lacks changed places, and blocked its migration](sealing/pipes-2-unknown-field-changed-places.md)
- [pipes-5: after the upgrade, an erased name was served where 0.2.0 had read the wrong message](sealing/pipes-5-misread-message-not-masked.md)
- [pipes-8: erasing the last choice of a Protobuf oneof brought an overridden one back](sealing/pipes-8-overridden-choice-came-back.md)
- [relays-5: a Protobuf id between two damaged places named nobody, though the manual said otherwise](sealing/relays-5-id-between-two-damages.md)
- [runbook-1: a later migration forgot an assignment](sealing/runbook-1-forgotten-assignment.md)
- [runbook-2: an amendment made a clear key personal](sealing/runbook-2-amendment-exposed-key.md)
- [runbook-4: a reader without the quarantine grant got an erased person's fields](sealing/runbook-4-withheld-id-hid-erasure.md)
- [runbook-10: renaming an entity got past the check of ids](sealing/runbook-10-renamed-entity.md)
- [runbook-14: adding a `kind` brought erased people back](sealing/runbook-14-kind-brought-people-back.md)
- [runbook-15: a second migration kept the key of an erased person's damaged event](sealing/runbook-15-value-erased-whole.md)
- [sealing-2: JSON in a field of bytes stayed clear, while the check called it sealed](sealing/sealing-2-json-in-bytes.md)
- [sealing-3: a key that is a JSON string named another person](sealing/sealing-3-key-in-quotes.md)
- [sealing-4: a damaged event escaped the quarantine key](sealing/sealing-4-repeated-member.md)
- [sealing-5: one stored event stopped every node that read it](sealing/sealing-5-long-name-in-every-path.md)
- [sealing-6: a batch of small Protobuf events stopped each leader](sealing/sealing-6-sealed-before-measured.md)
- [sealing-7: a long name under two wildcards stopped each leader](sealing/sealing-7-long-name-in-every-binding.md)
- [sealing-9: a binary key that starts with a zero was taken for a framed one](sealing/sealing-9-binary-key-taken-for-framed.md)
- [sealing-10: a reference into another context took one of this context's ids](sealing/sealing-10-reference-into-another-context.md)
- [sealing-12: the stored form showed which choice of a oneof was set](sealing/sealing-12-oneof-choice.md)
- [sealing-13: an erased event of an Avro union turned into another type](sealing/sealing-13-root-union.md)
- [sealing-15: Avro schemas with references that a registry accepts could not be added](sealing/sealing-15-avro-references.md)
- [sealing-16: a top-level Avro `"bytes"` from Confluent's serializers counted as damaged](sealing/sealing-16-avro-bytes-with-no-length.md)
- [sealing-17: a value that is taken unread raised `unknown-schema`](sealing/sealing-17-unread-value-misses-a-schema.md)
- [seals-3: after withdrawing a purpose, a customer could write no Avro or Protobuf event](sealing/seals-3-blank-values-were-late-writes.md)
- [seals-7: a key's schema that renamed a person was not refused](sealing/seals-7-renamed-id-in-a-key.md)
- [seals-8: an id that was renamed inside its person's record made her events anonymous](sealing/seals-8-renamed-id-in-its-own-record.md)
- [seals-9: a renamed person was not refused if her ids listed a header too](sealing/seals-9-renamed-id-beside-a-header.md)
- [seals-10: an object in place of the string with an id was anonymous](sealing/seals-10-object-in-place-of-a-string.md)
- [seams-2: a quarantined field that an amendment gave to someone was served after their erasure](sealing/seams-2-amended-field-outlived-its-owner.md)
- [sextons-5: a second person's id that moves to another level outlives her erasure](sealing/sextons-5-id-moved-to-another-level.md)
- [shelves-3: an overridden oneof choice came back if its message was given in two parts](sealing/shelves-3-oneof-in-two-parts.md)
- [Small events that swell: three more ways to run a node out of memory](sealing/swelling-events.md)
- [specs-6: a Protobuf schema with Confluent's `Variant` was refused](sealing/specs-6-variant.md)
- [taps-2: an overridden choice of a oneof was taken for the person's id](sealing/taps-2-overridden-id.md)
- [taps-3: a type in the first part of a message that was given twice was missed](sealing/taps-3-type-in-an-earlier-part.md)

## testing

- [A killed server still had its port when a test started it again](testing/a-killed-server-kept-its-port.md)
- [A producer's spare connection raced the withdrawal of its key](testing/a-producers-spare-connection.md)
- [draws-2: a test of the listener raced with another connection's thread](testing/draws-2-listeners-test-raced.md)
- [flocks-3: the benchmark's look at a commit could store one](testing/flocks-3-check-stored-what-it-looked-for.md)
- [glaziers-2: a test asked a follower for keys that it didn't have yet](testing/glaziers-2-a-follower-was-asked-too-soon.md)
- [hurry-2: `ImportFaultsTest` failed once in CI](testing/hurry-2-import-faults.md)
- [joiners-2: the recorded upgrade waited for an erasure that could not finish](testing/joiners-2-upgrade-never-erased.md)
- [seeds-1: the simulated operator didn't take the backup that it was asked for](testing/seeds-1-an-assignment-counted-after-the-backup.md)
- [sweep-1 to sweep-3: checks that had lost their grip](testing/sweep-1-a-planted-fault-needed-luck.md)
- [The simulator's lawsuit didn't follow a refusal's advice](testing/a-lawsuit-never-accepted-a-loss.md)

## transactions

- [chronicles-1: a recovery tore new ids' transactions, and didn't name them](transactions/chronicles-1-torn-transactions-of-new-ids-unnamed.md)
- [draws-1: a tiny node's shard had room for one transactional id](transactions/draws-1-room-for-one-id.md)
- [hauliers-1: a coordinator that was only cut off during a recovery committed a torn transaction](transactions/hauliers-1-coordinator-that-kept-its-term.md)
- [moors-5: after each abort, franz-go waited up to 5 s](transactions/moors-5-franz-go-after-an-abort.md)
- [pacts-1: a backup made the live cluster lose events of acknowledged transactions](transactions/pacts-1-a-backup-tore-acknowledged-transactions.md)
- [pacts-2: Java's aborted batch was committed with its next transaction](transactions/pacts-2-javas-aborted-batch-was-committed-with-its-next-transaction.md)
- [pacts-3: a late abort tore the next transaction](transactions/pacts-3-a-late-abort-tore-the-next-transaction.md)
- [pacts-4: a late add timed a later transaction out early](transactions/pacts-4-a-late-add-timed-a-later-transaction-out-early.md)
- [pacts-5: making a stream again fenced its only producer](transactions/pacts-5-making-a-stream-again-fenced-its-only-producer.md)
- [pacts-7: a late claim fenced its own producer](transactions/pacts-7-a-late-claim-fenced-its-own-producer.md)
- [parcels-2, parcels-3: Sarama and librdkafka hang in transactions after an abort](transactions/parcels-2-hangs-after-an-abort.md)
- [proofs-11: kafkajs's first sendOffsets always failed](transactions/proofs-11-kafkajss-first-sendoffsets-always-failed.md)
- [safes-2: an aborted batch joined a transaction whose end a recovery lost](transactions/safes-2-an-aborted-batch-joined-a-transaction-whose-end-a-recovery-lost.md)
- [safes-4: a recovered coordinator granted an epoch twice](transactions/safes-4-a-recovered-coordinator-granted-an-epoch-twice.md)
- [safes-10: an emptied shard's open transactions were neither aborted nor named](transactions/safes-10-an-emptied-shards-open-transactions-were-neither-aborted-nor-named.md)
- [tallies-1: a recovery's survivor aborted a committed transaction that it held whole](transactions/tallies-1-survivor-aborted-a-committed-transaction.md)
- [tallies-2: a late opening committed an aborted batch under another leader](transactions/tallies-2-late-opening-under-another-leader.md)
- [trails-1: before the switch, a recovery promised `transaction-torn` and recorded nothing](transactions/trails-1-recovery-before-the-switch.md)

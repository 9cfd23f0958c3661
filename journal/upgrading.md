# Upgrading one node at a time

**Problem.** After 0.1.0 we added log commands, ledger commands, calls and a new form of policy, and nothing said when other nodes could read them.
Reading the changes showed that a mixed cluster would not work. An old replica stops on `Keep` or `Forget`, and neither release answered the other's witness call.
A new keeper would also have called itself unfit, because old nodes answer no ping. These options were compared by reasoning.

| option | why not |
|---|---|
| An operator switches the cluster | It is one more step to forget, and the fixes stay off until then. |
| Each pair of nodes negotiates | A log entry is read later by whoever holds a replica then, so the sender can't know its readers. |
| Nodes give their release in health reports | A node that is down says nothing, and a 0.1.0 controller drops the member. |
| Each node writes its release in the metadata, and the controller switches when all have | Chosen. A 0.1.0 controller stores the row without knowing it. |

**One way for each node.** Going back would have meant holding back every local file too, such as the shared votes and the new journal.
So a node writes `disk-id` at version 2 when it first starts, and 0.1.0 refuses the folder before it changes anything.

**Turning 0.1.0 away.** It can't be changed, but it exits with the message of a refusal that it can't retry. A new node names its release after its greeting, in a frame that 0.1.0 ignores.
After the switch, a caller that names none gets such a refusal. It may still fetch the metadata, since on an empty folder it would otherwise never try to enrol.

**Migrations wait.** The sealer, the audit, shipping and the key check were all being replaced. Keeping each able to work with its predecessor would have been code for one afternoon in a cluster's life.
So upgraded nodes take no migration tasks until the switch.

**What failed.** `RollingUpgradeTest` upgrades real 0.1.0 processes under load, and found three things that reading had not.

- The new command crashed on an old node's answer to `erase`. It now passes over such nodes.
- We then assumed that the old command would do for the whole upgrade. It refuses any answer with a member that it doesn't know, so it fails once every log node is new. The new command ignores such members.
- Handing out no tasks was not enough. An old worker brought its result to a new leader, which stored the note in its own form, and the old replica stopped on it. A new leader now records no result until the switch.

**Left as it is.** A 0.1.0 replica that catches up from a new leader's snapshot reads the count of audited live events as 0, so that count can end up too low.

## Only from the release before (0.4.0)

**Problem.** A design review (a model) counted 85 lines that asked whether the cluster had switched to 0.2.0 or 0.3.0, and found mixed releases or earlier releases' data behind 12 of 80 sampled bugs.
Four leads needed a running node of 0.2.0; [their page](bugs/cluster/lead-16-beside-release-0.2.0.md) lists them.

**Decision.** A build takes the previous release for granted, and talks to nothing older. Every reader of old bytes stays.

The hard case is a cluster that runs 0.3.0 on some nodes and never switched. Those nodes name 0.3.0 but act as 0.2.0 does, and a follower of 0.3.0 that becomes leader would pass a new entry on to a node of 0.2.0. These options were compared by reasoning.

| option | why not |
|---|---|
| Accept any peer that names 0.3.0 | It is that bridge. |
| A node serves nothing until its cluster has switched | A dead node holds the switch up, and removing it needs a node that serves. So does recovering a controller from old images. |
| Go by the level in the caller's greeting | A node on an empty folder greets with the lowest level, in any cluster. |
| A node whose metadata is from before 0.3.0 talks only to its own release, and records the switch to 0.3.0 as it enrols | Chosen. It needs only the controller's majority, and from then on nodes of 0.3.0 turn the older ones away themselves. |

Keepers are exempt from the stricter rule. Once another cluster has taken them over, their own metadata stands still at whatever release it had, and they could never have been upgraded one at a time again.

**A trap that reading found.** The switch told whether a borrowed keeper was upgraded by whether it knew a call that 0.3.0 had added. A keeper of 0.3.0 would have passed, and been cut off by the switch. Keepers are now asked for their release.

**Another.** The searches for what earlier releases sealed wrongly are listed by the controller just after it starts, and an erasure could have been called `erased` in between.
So the enrolment that records the switch also lists a copy, which goes only after those are listed (`StoppedClusterTest`).

**Naming an older node.** A member calls its peers, and so says what it runs. A borrowed keeper may never call, and closes a connection whose greeting it doesn't know without a word.
So the alarm for one goes by three such closings in a row, and says "if".

**No module for repairs.** The review wanted the one-time repairs in a module of their own. `DeferredReleases`, `NamesakeKeys`, `GuessedKeys` and `PageInspection` are called by requests in lower layers, and `SearchJob` is part of `backup verify`.
The rest must run before a migration's searches, in its tests too, so they are the package `migration.upgrade`.
That package writes `migration`'s tables, and `MisplacedCheck` calls it. As a module it would need a hook in `migration` with one user, which each test cluster would have to wire.

**What stays.** Members of messages that 0.3.0 sends, such as `older` and `witnessing`, since an unknown member is an error.

**The last checks of 0.2.0.** Five were left in `sealing`. Three chose what to write or to keep, and only tests reached them, to make old records. They are gone, and two tests open bytes that 0.2.0's own jars sealed.
The other two decide whom an event names. The search of old backups needs that answer, or it [takes a misread event for an assigned one](bugs/backup/hunch-43-placeholder-taken-for-assignment.md).
A copy of the old scanner would have freed the present one of them, at the cost of a second scanner. Instead `EarlierReading` lists the differences, and `IdReader` and `Payload` each get a flag from it as they are made. No cluster is given those rules.

**Decisions that compared prose.** Five callers told refusals apart by their words, and `Steps` told a repeated rollback by the journal's sentences, so rewording a message could change what a node does.

| option | why not |
|---|---|
| A member for the reason, in the refusal and in the journal's line | 0.3.0 refuses unknown members, and it sends and has stored only the words. Their reader would stay, beside a second mechanism behind the switch. |
| Enums that own the words, and decode them at the edge: `RefusalReason` and `Deed` | Chosen. No byte changes. A refusal that is made in the process carries its reason as a value, and `RefusalReasonTest` pins what 0.3.0 sends. |

So between processes the words are still the format. Once 0.3.0 no longer runs beside this build, a refusal can gain the member.
Words are also still read where a library gives nothing else: a full disk from the JDK, and three errors of picocli, Jackson and Kafka's settings, which are only reworded. The console rewords two of our own.

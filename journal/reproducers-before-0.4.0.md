# The earlier bugs' reproducers, before 0.4.0

A checker who wrote none of the code (a model) ran the finders' own reproducers: 248 scripts on real processes, and 9 patches. They showed no regression. **The pass on the final product code is not whole,** for lack of time.

| commit | run | `fixed` at the first try | open | no verdict | `fixed` in the end |
|---|---|---|---|---|---|
| 219e8694 | 244: all but the 13 of stress and load | 202 | 2 | 40 | 229 |
| f7032a39, the final product code | 103: those 13, and some of every other kind | 83 | 3 | 17 | 103 |

Between the two, 246 of the 248 scripts said `fixed`. The others are operations-4 and known-2. A first try may be of a changed copy, where the need was known beforehand.

## Scripts that cannot pass

| script | why |
|---|---|
| operations-4 | The library can't open a kept record once its quarantine key is destroyed. [The manual](../docs/quarantine.md) states that limit. The erased person was masked. |
| known-2 | It needs a commit that its fix forbids. `StoppedForAnImageTest` and `RejectingFirewallTest` replace it. |

## Scripts that were changed

Each then said `fixed`, with its final check as it was, but for a release's number.

| scripts | change |
|---|---|
| clients-3, kafka-2, kafka-5, migration-6, promises-1, runbook-12, sealing-13 | `--types` is given its `--start`. |
| erasure-9 | The request sets `skip_other_forms`. |
| registry-3, registry-4 | They take the backup that `quarantine destroy` asks for. |
| sealing-9, sealing-16 | The id has an `as`. |
| known-10, migration-5 | The policy says `version: 1`. Unchanged, known-10 passes without testing that version. migration-5 waits for `key-destroyed` and the scrub, since a value that is nobody's now holds `erased` up. |
| runbook-4 | The reader has the `quarantine` grant until its first cutover. |
| connectors-12, operations-8 | They add the rights and the declaration that their pages name. |
| lead-8, tools-7, tools-14 | The first waits for the switch to 0.4.0. The others mix this release with 0.3.0, as 0.1.0 may no longer run beside it. |
| tools-9 | It waits out the 6 s after the keepers fall silent. |
| sealing-3, tools-5 | The first takes the draft from standard output alone. The second leaves out a diagnostic, which now waits for the load. |
| migration-4 | It ran `recover-all` before the restored nodes had started, since nodes that have just been killed are still listed as up. It was open twice and had no verdict twice. The one answer that was printed showed no replica answering. It now waits 12 s first. |

## Runs that failed on crowded cores

The scripts ask for four cores each. The wrong guess was that they mostly wait: at one core each, every core was full, and `local start` often took over its two minutes. registry-19 failed after 125 s there, and passed in 17 s on four cores.
These were run again, with no change for the purpose. At f7032a39 they then had four cores, alone or in twos.

| commit | scripts | what happened | again |
|---|---|---|---|
| 219e8694 | access-1 to access-5, estate-6 to estate-9, known-7 | Not set up, with twelve clusters on eight cores. Where a log was read, `local start` had timed out. | `fixed` |
| Both | history-4, leads-3 | The first needs an erasure within 2 s. The second lost its controller while declaring 19,000 consumers, or did not start. | `fixed`, at the third try on 219e8694 |
| Both | tools-13 | **Open:** its read ended before the restarted cluster was up. All four keepers had held the root. | `fixed` at f7032a39 |
| f7032a39 | erasure-3 | **Open:** its read ended as the restarted keepers became ready. | `fixed` |
| f7032a39 | disks-11, known-7, and registry-3, 4, 6, 7, 10, 11 and 19 | A start or a restore timed out. | `fixed` |
| f7032a39 | stress-2, stress-9 | A commit got `NOT_COORDINATOR`, and a long list of holds timed out. | `fixed` |
| Both | leads-5 | It said `fixed`, but `keeper recover` had been refused, as only one keeper answered. | `fixed` at f7032a39, with the recovery |
| f7032a39 | erasure-13, registry-16 | An erasure of 200,000 ids timed out, and a restore failed. | `fixed` |

promises-3 and promises-4 first had no verdict at f7032a39, since their copies could not find a file of their own. With it they said `fixed`.

**known-3** tries four clusters. At 219e8694 it twice had no verdict, as a start failed. At f7032a39 it was **open** once, on crowded cores. In its third cluster, the two emptied keepers were down after `keeper recover`, and the restarted log nodes served nothing for 60 s, with `disk-unvouched`.
The master key was open, so that is not the bug. The command says to start any keeper that stops, which the script doesn't do. Those keepers' logs were not kept, so whether they had stopped or were starved is not known.
It then passed unchanged on four cores, and so did a copy on two that would have restarted them. No keeper stopped in that copy's run.

## Patches

known-4's tests passed. The other eight no longer apply. The project has their tests, which were not run here.

| patch | test |
|---|---|
| access-7 | `NewUserTest` |
| known-2 | `RejectingFirewallTest`, `StoppedForAnImageTest` |
| known-3 | `HalfLostTest` |
| known-5 | `OpeningTest` |
| known-6 | `UnsharedLinkTest` |
| known-8, registry-14, registry-22 | `ErasureTopicTest` |

## The bugs that were known at 0.3.0

By reading, each has a page with its fix or the reason for its limit, and every test that those pages name by its class exists. But:

- access-11, lead-3 and lead-4 were never repeated or explained, and have no fix, test or line in the known issues.
- Two small limits were in the journal and not in the manual at f7032a39. A removed administrator can read the status of restored nodes while the keepers are away (vigil-5). A program that hangs before its first commit looks well while its client fetches (estate-2, flocks-4). The manual now has both.

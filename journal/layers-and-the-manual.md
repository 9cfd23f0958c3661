# Layers, names and the manual

## Problem

A review of 0.1.0 found 26 modules in one flat folder, whose order of dependence could be learnt only from the imports. The POMs did not tell it: `cli` declared one module and imported 13.
Many classes had names such as `Crew`, `Desk` and `Ticket`, and several modules each had a `Host`, a `Commons` or a `Leadership`. The manual mixed what an operator needs with how the code works and with old runs.

## The tree

The modules are now in seven folders, which are layers. We moved them in one mechanical commit and renamed classes in the next, so that `git log --follow` works.

Maven lets a module use whatever its dependencies depend on, so listing modules in a POM enforces nothing. `LayersTest` therefore checks that each module uses only those that it lists, and none above it.

**What failed.** We checked the move by compiling, and ran the tests afterwards. Two tests broke without a compiler error, and stayed broken for three commits. Messages and comments that named a page of the manual went stale in the same way.

## The manual

The aim was half the length with no fact lost. By the time we began, new features had taken the README and the pages of `docs/` to 40,000 words.

| step | words left |
|---|---|
| How each part works moved to a README beside its code; old runs moved here | 27,500 |
| The benchmarks' methods moved beside their code, and one figure kept for each target | 25,500 |

**Our wrong guess** was that much of the manual was repetition. Little was: most sentences state a limit, a default or what to do about an alarm. So about 13,000 of the words saved were moved and not removed,
and the aim is missed. A user reads less, but the project has nearly as much prose as before.

## Six guides

By 0.6.0 the manual had grown back to 37,700 words. A review found that its runbooks stopped at every rare case, and that a newcomer could type none of them but the first: they assumed a stream, a policy or a Kafka that the page never made.

| option | outcome |
|---|---|
| Steps at the top of each existing page | Not tried. The page stays 2,000 words long, and the reader can't tell where to stop. |
| A folder of guides, with the old pages kept for look-up | Chosen. The six have 250 to 650 words each, and each says how to practise it on one machine. |

**Typing the steps found what reading had not:**

- Kafka's first ACL on a topic shuts out everyone whom it doesn't allow. So the step that denies writes also locked the import out, and promotion then blamed retention. The old page had half a sentence on it.
- The import of one topic ended with a write-off, which every later receipt names, though `import-finish` needs none.
- After two log nodes are lost, `local start` waits two minutes for leaders that only the next step provides, and fails. `cluster recover` is refused for the first seconds after the loss.
- `healthy` is only in `cluster status --json`, which is one long line.

**Length.** The guides added about 2,500 words. Taking their steps out of the old pages, and dropping what a refusal or `--help` says, removed about 1,150. Another 1,500 moved to the modules' pages. So the manual is barely shorter, at about 37,600, and the project's prose is longer.
We again guessed that there would be more to delete. What did shrink is the reading needed for a first use: 2,800 words, where the six pages that held those steps had 10,000.

**A second typing.** Then a reader who had seen nothing else (a model) typed all six to their ends, changing only ports, folders and addresses. No step failed. The systemd unit, S3 and a source with TLS were not tried.
Restarting all seven nodes in turn took 5 to 8 s each, and all 2,080 events written meanwhile were read once. The guides now explain what puzzled the reader:

- The practice gave no way to restart one node, since `jobs` shows seven equal lines. The loop now saves process ids.
- `key-shard recover` lists slots 1 to 4,294,967,296 as unaccounted and speaks of lost keys, though Ben's was not lost.
- After a takeover, `copy list` says `BLOCKING no` of the old disks. It changed to `yes` once an erasure waited for them.
- The drill prints an `export` line that would point the later steps at a stopped cluster.
- `backfill`, `groups` and `unknown_type` were not explained.

One oddity is left. When `backfill --max-rate 0` came after the last event was verified, the report still said `"max_rate":1000`. On a running backfill of 200,000 events it did lift the limit.

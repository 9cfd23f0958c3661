# Searching every row

## The problem

Testers (models) made `erase --people` [destroy active customers' ids, and links that nobody had seen](bugs/cli/lodgers-1-ids-that-were-never-searched.md). A folder had four kinds of row, and only the listed ids were searched in full.

## The rule

An erasure destroys the links that its id makes. So **every row's claims are rows,** and an id can be chosen only once the whole log has been read for it. Claimants are followed only from the listed id and from what stands in its place: its forms and claimants, and theirs. So a request by address gives every row that a request by account would.

| option | verdict |
|---|---|
| Refuse a `yes` on a chain until it is listed | Most requests come by address, and each would need a second folder. A hold would still miss her device. |
| Add an id's links once it has a `yes` | Rows would depend on verdicts, a review would take a round for each step, and holds and sweeps act on rows that have none. |
| Follow the rivals of an accepted shared id | Not built. The reviewer has been told of them, and their links outlive the erasure. |
| Follow everything | One placeholder joins everyone. |
| **Claims from all, claimants from stand-ins, up to 100 further rows** | Chosen. Past that the person is `unchecked`, and an id whose links had no room can't be chosen. |

**Activity** spreads to whoever would surely lose an id of an active person. It was first to spread over every shared id, but then one active customer with the address `none@` would spare thousands. A doubtful id spares only itself.

**The last look** searches a late id only if it has a `yes`, or in a sweep. Searching all of them is simpler, but one new device among 500 living people would then cost each erasure a pass over the whole log. For the same reason a search doesn't follow links that are made while it runs.

## The model

`SearchModelTest` draws 600 graphs, cuts the commands off at random calls while the log changes, reviews at random, and compares with a fresh search and with the whole log. It runs the command's classes against a stand-in for the cluster, in about 6 s. The simulator's `people` still covers the real one. On 0.6.0 it breaks nine rules:

| rule | first seed | bug |
|---|---|---|
| The gaps are a fresh search's | 0 | cousins-4 |
| Every linked id is a row; no link is lost unseen | 2 | lodgers-8, heaths-2 |
| Nobody goes whose own row says `no` | 2 | nieces-6 |
| A `no` survives sorting | 3 | heaths-1 |
| No active id goes | 9 | lodgers-1, heaths-3 |
| It equals a fresh search | 20 | cousins-4 |
| No link is sure beside an import | 31 | cousins-10 |
| No newcomer goes by an old `yes` | 125 | nieces-4 |

**What went wrong.** The first fix took an id for a stand-in by the way in which the walk first reached it. A later claim then took rows away, and the reviewer's file was refused. The model found that at once. And the model at first sorted every file with its header, which on 0.6.0 lost all verdicts and so hid four of the nine.

## Files as people save them

Of 54 variants of `people.csv`, 50 were read rightly. The rest were refused, being empty, not text, or having an id in another Unicode form. Of 53 of a list, 36 gave the same result, 11 were refused with their cause, and 6 had a changed id.

## Leads

| lead | outcome |
|---|---|
| `undefined` or the zero advertising id is a sure `yes` | Real. The usual ones are now the doubt `placeholder`. A firm's own can't be told from an id. |
| A new leader fixes its list of lives before it has a lease | Testers never saw it, but nothing ruled it out. A scan now begins only under a lease. |
| An event with many links costs their product with its people | Real by reading. Its people are now noted once. |
| A hold leaves an unchecked person's further ids free | `hold add` now says so. |
| A household's device is sure once the other is erased | Real, and no search can mend it: the other's link went with their key. An older folder keeps the doubt. |
| An id is readmitted while a long export runs | Not tried. The export has every life of an id, and the folder is looked at only before it begins. |

# A model of people

## The problem

Testers found dozens of bugs in 0.6.0 where spellings, lives, purposes and holds meet. Our own checks had missed them all, since they used each feature alone and in one spelling.

## Options

| option | verdict |
|---|---|
| Add such people to the `system` seeds | Their checks must allow for every fault, so they can't say exactly what is readable after one step. |
| A model of the ledger alone, on `SimRegistry` | Quick, but it has no events, migrations or erasure topic. It would check keys, and not values. |
| A random run on real processes, as one tester had | It found two bugs, but takes minutes and can't be replayed. |
| The real services in the simulator, with no faults | **Chosen.** A seed of 45 steps takes about 4 s of a busy core. |

## What it does

`PeopleModelTest` has three spellings of one name and a number, a stream that matches case, one that ignores it, and one that begins as plaintext. A step erases someone or one of their purposes, holds, releases or readmits them, passes two days, deletes a stream or takes a migration further.
After each it compares every value that is served, `erasure show`, `hold list`, the erasure topic and every request's receipts with `PeopleModel`, which is written from the manual.

Where the manual leaves a choice, so does the model:

- A date may wait for a hold that covers only another life or spelling.
- A request that destroys nothing may have a notice, unless it is a plain repeat. So may each life of a purpose.
- A deletion may be refused for a hold on another spelling, and a migration for a held person's lost purpose or a readmitted one's doubtful event.

The first drafts lacked those, and failed on them. We checked each against the manual before allowing it. It has no lists, faults, imports or backups, and every life has values for the kept purpose.

## What it found

| build | seeds | result |
|---|---|---|
| 0.6.0 | 1 to 8 | All fail. One gives a receipt beside plaintext, one doesn't hold a returned customer, two readmit a held person, and four miscount holds. |
| With 0.7.0's fixes of those | 1 to 8 | Four still miscount holds, which is [now fixed](bugs/erasure/twins-3-a-repeats-receipt-counts-lives.md). |
| After that | 60 to 209 | All pass. |

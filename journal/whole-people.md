# Erasing a person, and not an id

## The problem

`erase 1005` said `erased` while her signup by email and her logged-out clicks stayed readable. It also destroyed the only events that linked them. A new user's trial put this first among the reasons not to adopt Shredlog.

## The options

| option | verdict |
|---|---|
| An index of links | Not built. It is personal data with its own erasure, rebuilds and backups, and its lag would hold erasures up. |
| Rows in the key shards | Not built. An append would need another commit, and history a search anyway. |
| **Search, review, then erase those ids** | Chosen. A link is a sealed event, so it dies with her key. No append, table or backup changes. |

The search is [the export's pass](exporting-lists.md) with another thing to keep. A first pass opens the listed people's events. A second opens everyone's linking events, because a rival's claim is under the rival's key.

Three choices removed mechanisms:

- **The evidence only grows.** It is sets, least times and greatest times. So an answer may be taken twice, and resuming, catching up, a changed policy and a takeover are all the same thing: read some places again.
- **A `yes` counts only beside the doubts that it was given for,** which are in its own row. We first meant to remember what the file had last shown. But then a spreadsheet that was still open could save an old `yes` over a new `?`.
- **Anyone who has been readmitted is a doubt.** The design ignored links from before an id's last erasure. That trusts events' timestamps, and fails silently in both directions.

## Where we left the design

- It omitted ids with no events, to save room in the ledger. But an id whose events have expired still has a key that opens them in backups, and consumers need its notice. They are erased.
- It deleted her rows after the erasure. Then the command could not be run again, nor a skipped doubt be settled later. The officer deletes the folder.
- A link to the text `17.0` would have erased customer 17, since that is what an operator means by it. It is a doubt.
- An erased Avro number is 0, which would have been a link to customer 0. `LinkReader` heeds the list of erased paths.
- A transaction that is open during a search commits below the offset where the search ended. So a search goes on from the stable end.

## Tests

The simulator's `people` runs the command's own classes, and kills them at random calls, through storms, holds, two migrations and a takeover. `WholePeopleTest` has a case for each feature that this one meets. There is no cold tier to meet.

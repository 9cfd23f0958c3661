# A consumer that falls behind is no replay

## The problem

With another program on four of the servers' 16 cores, 0.3.0's lag reached 41 s, and its nodes made 54 full collections. The code had three causes.

- A reader 10 s late counted as a replay, and got only what the backfill's throttle left. That is least just when appends are slow.
- A new leader had no memory of where the log had ended, so it took everyone over 1,000 offsets behind for a replay.
- A reader 3 to 10 s late had its pages opened again, with every other reader's filtered copies, in the tail's cache. That pushed out the pages of those who still kept up.

## Options

| | verdict |
|---|---|
| Widen the tail to a minute | Not built. It worsens the third cause, and a replay of newly loaded history would run beside appends. |
| Give each late reader pages of only its types | Not built. They are cheaper for one reader, but 300 scattered ones share nothing. |
| Serve the nearest first | Not built. Each reader then needs its own pass over the events. |
| A third class of page, the hindmost first | Chosen. Those ahead wait for those behind, and they go on as one. |

A consumer is late, and not replaying, if it has fetched at the tail in the last 10 minutes and has not gone back before that. Late pages have a cache of their own and half of the serving threads, and make only the copies that are asked for. Followers keep the log's recent ends too.

Two smaller waits went as well. A consumer whose answer was withdrawn by an erasure or a cutover, or cut short, waited for its `fetch.min.bytes` again. And a closed connection's fetch went on making pages.

## Figures

Forty filtered Java consumers stopped 4 to 24 s before they all resumed, at 8,000 appends a second and with no migration. All processes shared four cores with other work, so the seconds say little. The builds took turns, and every offset was right.

| | `ab0c7c1e` | with this and [cheaper pages](the-tails-pages.md) |
|---|---|---|
| Until all were within 1 s | 4.2; 3.2; 20.9 s | 3.3; 6.3; 6.4 s |
| CPU for serving and collection meanwhile | 4.0; 3.4; 10.0 s | 2.5; 3.0; 3.0 s |

`LateReadersTest` shows consumers catching up while background work gets no time at all. The run with four cores taken away was not repeated.
A cluster that is far too small still falls behind: with the whole peak and its clients on 14 cores, pages took 1.2 of the servers' 7.3, and the job had not ended after 200 s.

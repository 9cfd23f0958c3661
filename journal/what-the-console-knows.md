# What the console knows

## The problem

Tried as an operator and a privacy officer would use it, the console failed three of six jobs. The worst faults had one cause: it drew the last answer, or the lack of one, as a fact.
A frozen node left "7 of 7 nodes up" in green, and a stream list that failed became "There are no streams."

## Stale and unknown

A panel's own timeout can't tell a dead node from a live one that is waiting for the keepers, which takes 10 s. So the page asks `/v1/session`, which the node answers alone, every 2 s.
Silence there raises the banner. Each panel also keeps the time of its last answer, and turns grey after 7 s. The same call gives the user's grants and the other consoles'
addresses, which an officer could not get from `cluster status`.

## Time left

The count of verified events moves a range at a time. These are its values for 6,000 events under `--max-rate 300`, read about once a second:

| partitions | first change | steps | finished |
|---|---|---|---|
| 1 | 8 s | 3 | 23 s |
| 2 | 4 s | 6 | 22 s |
| 6 | 3 s | 13 | 21 s |

The old estimate divided progress by the time up to now, so it had nothing before the first step and rose between steps. The limit itself predicts 20 s, so the status now gives it.
The console uses the limit unless the rate from one step to another is well below it, and counts down between steps. With one partition it then showed 20 s at the start of a run of
about 24 s, and never rose.

## Finding a request

The console listed the last 100 positions of the ledger, so one request for 150 people hid all the others. `erasure/search` pages by request instead. It reads the ledger backwards through the query
that the keepers already answer, at most 100,000 positions in a call. An index of references would be faster on a long ledger, but would be new state on the keepers, and was not tried.

## The officer

She gets a filtered answer from the administrator's routes, and no routes of her own, so the commands work unchanged. The first filter dropped `controller-unreachable`,
which would have shown her "No alarms" just when the list was incomplete.

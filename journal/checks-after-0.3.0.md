# Checks of the fixes after 0.3.0

## What they cost

`./shredlog bench main-job --size small` ran three times on each build in turn, on an otherwise idle machine with AMD EPYC cores. Every check of answers passed in all six runs, and all six missed the lag gate, so none has a score.

| | 0.3.0 | 65d3b160 |
|---|---|---|
| Events a second for each server core | 4,065; 4,294; 5,827 | 4,236; 3,582; 5,201 |
| Server CPU-seconds a million | 197; 185; 138 | 190; 224; 156 |
| Append p50, ms | 93; 73; 56 | 88; 80; 64 |
| Append p99, ms | 864; 856; 676 | 881; 995; 651 |
| Tail lag p99, ms | 1,352; 1,409; 1,171 | 1,335; 1,434; 1,016 |
| The storm, seconds | 7.2; 5.9; 4.7 | 7.1; 7.8; 6.8 |
| Appends sent again | 0; 0; 0 | 0; 383; 0 |

The machine drifted by more than the builds differ, but the new build was slower in two pairs of three. The retries came with a stall of 3 s at about the time of the storm, and their cause was not looked into.
One suspect is new: [a node that hears fewer than half of the keepers' clocks has no lease](bugs/cluster/known-12-paused-machines.md). That page also has the cost of a single append. No other fix was timed alone.

## Not fixed here

load-2, found by a tester with a recorded history (a model): on two cores, 30 kcat producers with `socket.timeout.ms=3000` each sent 100,000 events to a sealed stream. None was done after 160 s, where the default 60 s let all finish in 81 s. Four cores did not show it.
By reading, requests of closed connections and repeats are sealed before they are recognised. It has since been [fixed](bugs/partitions/load-2-burst-drowned-in-its-retries.md).

# Seven servers and their clients on two cores

**Problem.** `bench main-job --size small` runs eight JVMs on two cores, and consumers at the tail must lag by no more than 1 s. With G1 and the full JIT, earlier runs had not half finished after 45 s, and
42% of the CPU went on compiling. With the serial collector they finished, but lagged by 1.5 to 2 s.

Everything below was measured here, one run a cell unless it lists several, on two pinned cores of a shared 32-core VM. "Plain" is an ordinary pair. "Harsh" is a pair in which one core also served the
whole VM's disk interrupts, which took 10 to 40% of it. Like runs differ by a third or more, so small differences mean nothing.

| option | plain: seconds, lag p99 | harsh: seconds, lag p99 |
|---|---|---|
| Serial GC, quick compiler only | 106, 0.8 s | 62, 8.0 s |
| Small young generation; optimising compiler with 30 times the usual thresholds | 104, 1.1 s | |
| Quick compiler; one bulk thread; all other Java threads niced below the collector | 87, 3.9 s; 85, 1.5 s | 51, 9.2 s; 43, 9.8 s |
| Quick compiler; one bulk thread that rests when the loop is 10 ms late | 83, 0.6 s | 53, 3.5 s |
| The same from 4 ms | | 45, 0.8 s |
| The same, with the optimising compiler for per-event code only | 55, 0.5 s | 62, 4.5 s |
| That, resting steeply from 3 ms | 82, 0.7 s | 68, 1.0 s (just passing) |
| That, steeply from 6 ms | 69, 0.6 s | 57, 2.6 s |
| **That, steeply from 4 ms** | 92, 0.9 s; 73, 0.9 s | 89, 1.5 s; 60, 4.8 s |

**What the scheduler's counters showed.** In the worst runs a node's Raft loop was runnable 80% of the time and ran for 4%, while three bulk threads at nice 10 had 60% of a core between them. Our reading is
that Linux left them a core while the threads that sleep and wake queued on the other. So priority alone does not protect appends, and `Backoff` made bulk work sleep. [The one throttle](filling-the-cores.md) has since taken its place.

**Choice.** When `local start` has more processes than cores, it runs them "crowded":

- the serial collector, with a fixed young generation;
- on log nodes, the optimising compiler only for the packages in `bin/crowded-compiler.json`, and on keepers none;
- one bulk thread a node, which rests up to 30 times as long as it worked while the loop's timers run late.

Other nodes are unchanged, since over a long run the full JIT repays its cost. The demo then takes 56 s on the plain pair and 73 s on the harsh one, 18 s of it in starting the servers.

**What is still missed.** The plain pair passes with little to spare. The harsh pair misses the lag gate, in the first 20 s, while the per-event code is being compiled. The live path costs over a core at 5,000 appends a second, because it spends
any slack on smaller batches, and that is also why the migration takes so long here.

**Wrong guesses.** We suspected collection pauses, and niced threads holding up safepoints. Pauses reached 0.6 s, and a smaller young generation only made them more frequent. Neither explains lags of 8 s.

# One small runtime under all logic

## Problem

The failures that matter here are orderings: a key reply overtaken by an erasure, a share that lands after its destruction. Real processes
reach them rarely and never twice. A simulator can, but only if no logic reads a clock, starts a thread or opens a file by itself.

## Options

| option | for | against |
|---|---|---|
| Every component a pure step function that returns effects | Strongest | Backfill, audit and backup are long pipelines, and turn into hand-written state machines |
| Blocking code on virtual threads, with a seeded scheduler | Easiest to read | The JDK has no supported way to replace the scheduler |
| Loops, worker pools and futures, all from an `Env` | Ordinary Java; one thread can run it all | Nothing but a rule stops code from reaching outside; data races between real threads aren't simulated |

These were weighed on paper.

## Choice

The third, with a pure core for Raft alone. `ArchitectureTest` enforces the rule, and `MetadataTest.aSeedReplaysExactly` checks its result. The
disk is a blocking interface called from workers, so the simulator can cut the power between any two calls. Calls, time limits and refusals are
one class, `RpcEndpoint`, over either sockets or the simulated network.

Two things needed the operating system. `System.nanoTime` stops while a machine is suspended, and a lease must not, so the clock is
`CLOCK_BOOTTIME`. And Java's thread priorities do nothing on Linux, so background workers call `setpriority`.

## What went wrong

The whole-system simulation can't see what is outside `Env`. The JDK's HTTPS server kept its first certificate after a renewal, and only a test
that asked the port with OpenSSL showed it.

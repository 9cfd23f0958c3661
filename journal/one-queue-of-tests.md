# One queue of tests

**The problem.** A whole run took 44 minutes on 32 cores. Maven tested each module in one JVM, after the tests of the modules below it, and the 66 classes with real processes came last, four at a time.
The classes that run in one process add up to only about 15 minutes of one core, besides the simulations. Those with real processes add up to over an hour and a half of a cluster's time.

**What was built.** One build without the linters, and then a queue of JVMs, the longest first by recorded times. The Java linters are one of its jobs, in a build folder of their own.

| weighed | why not |
|---|---|
| Surefire's forks, with `--threads` | It can't order or budget across modules, and a module still waits for those below it. |
| A JVM for each class | Each compiles the simulator afresh. Short classes of one module share a JVM. |
| Pinning each job to its own cores | On one core, a test of a race finds none. It was not tried. |
| Linting before the tests | It takes four minutes, most of them on one core. |

**What went wrong on the way.**

- A JVM sizes its compilers, its collector and the parallel seeds by all 32 cores. Beside other work, the first run took the load to 160. JVMs of tests in one process are now told of four cores.
- A plan doesn't list the methods of a parameterized class, so the check for an empty class refused one. Such a class can't be divided, and runs whole in its first share.
- `IntakeLoopTest` had a race that only a busy machine showed.
- So had `GroupsAtTheSourceTest`: its first import asked a Kafka broker that was still starting, and gave up after its 8 s. `ApacheKafka` now waits for its brokers when it is made.
- With three cores counted for a cluster and one for a JVM, a run with a warm build took 18.4 minutes, and ended at a load near 100. [One test](bugs/kafka-protocol/squalls-3-kafkajs-runs-out-of-retries.md) then lost a race with a restart. They now count four and two.

**Result.** On 32 idle cores, 3,037 tests took 16 min 25 s, and the quick tier 5 min 19 s from cold (one run each).

**What is left.** The linters bound the quick tier: from cold they took six minutes on twelve busy cores. Linting each module apart, against the classes that are built already, would end that. A whole run on two cores has not been repeated.

# screens-5: under a low limit, the time left was unknown half of the time

**Found by** the tester of the console (a model).

**How it showed.** With 900,000 events in 3 partitions and `--max-rate 1000`, nothing moved for two minutes, and the time left was "unknown" for 50 s in every 112.

**Cause.** The counts rise as a range ends. The page took 60 s without that for a stall, and counted down for only 30 s, whatever a range should take.

**Options.** Neither of these was built. Smaller ranges would show more steps, but ranges are cut at `migrate writers`, before there is a limit. Counting the events of unfinished ranges needs reports from every worker, and the count would fall when a task is lost.

**Fix.** The status gives `events_at_once`, from which `pace.js` knows how long a step takes. It counts down at the limit, up to that many events ahead of the count. It calls the time unknown after two steps and a minute with no change,
or a minute after the estimate has run out. It also allows for that many events before it judges the backfill slower than its limit, since ranges end in bursts. The page says why the counts stand still.

**Test.** `ConsoleAnswersTest.theTimeLeftCountsDownWhileARangeTakesMinutes`, which moves the page's clock. The reported case was also run once on real processes, with `pace.js` reading the status every 2 s: it began at 15 min, was never unknown, and ran out at 900 s of a run of 915 s.

**Cost.** Under a low limit, a true stall shows later. A page that is opened in the middle of a step is up to one step too pessimistic, until that step ends. The last ranges run on fewer nodes, and so take longer than the estimate.

"""lanterns-6: the time until "the migrations under way end" leaves out those that were begun one by one."""
from cluster import SHREDLOG
from rig import POLICY, event, need, run, spawn, until


def case(c):
    def estate():
        return c.api("migrate/estate", timeout=30)
    for stream, events in ("large", 50_000), ("small-1", 4000), ("small-2", 4000):
        c.create(stream, 4, "plaintext")
        c.load(stream, [event(n, n % 500) for n in range(events)], range(4))
    c.before_backfill("large")
    c.api("migrate/backfill", stream="large", max_rate=100)
    for stream in "small-1", "small-2":
        c.file(f"{stream}.yaml", POLICY)
    spawn(SHREDLOG, "migrate", "run", "--match", "small-*", "--policies", c.work, "--max-rate", 200, "--yes", "--profile", c.api.profile)
    shown = need(until(lambda: "seconds_left" in (now := estate()) and now, 150), "no time was given")
    least = next(row["events_left"] for row in shown["streams"] if row["stream"] == "large") / 100
    return shown["seconds_left"] > least / 2, f"they are said to end in {shown['seconds_left']} s, and one needs {least:.0f} s at its limit"


run(case)

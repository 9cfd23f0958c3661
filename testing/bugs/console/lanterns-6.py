"""lanterns-6: the time until "the migrations under way end" leaves out those that were begun one by one."""
import time

from cluster import SHREDLOG
from rig import POLICY, event, need, run, spawn


def case(c):
    for stream, events in ("large", 50_000), ("small-1", 4000), ("small-2", 4000):
        c.create(stream, 4, "plaintext")
        c.load(stream, [event(n, n % 500) for n in range(events)], range(4))
    c.before_backfill("large")
    c.api("migrate/backfill", stream="large", max_rate=100)
    for stream in "small-1", "small-2":
        c.file(f"{stream}.yaml", POLICY)
    command = spawn(SHREDLOG, "migrate", "run", "--match", "small-*", "--policies", c.work, "--max-rate", 200, "--yes", "--profile", c.api.profile)
    figures, end = [], time.time() + 300  # What the console would show, and what the large one needs at its limit.
    while command.poll() is None and all(shown > least / 2 for shown, least in figures):
        need(time.time() < end, "the small ones did not end")
        estate = c.api("migrate/estate", timeout=30)
        left = next(row.get("events_left") for row in estate["streams"] if row["stream"] == "large")
        if left and "seconds_left" in estate:
            figures.append((estate["seconds_left"], left // 100))
        time.sleep(1)
    shown, least = need(figures, "no time was given")[-1]
    return shown > least / 2, f"they are said to end in {shown} s, and one needs {least} s at its limit"


run(case)

"""wharves-1: `erase --file` of 200,000 people in mid-backfill takes over 20 s, with everything on four cores."""
import os
import time
import uuid

from pressure import Trickle, need_cores, pin
from rig import CONTROL, CORES, event, need, run, spawn, until

EVENTS, PEOPLE, STORM, LIMIT, FOUR = 21_600_000, 600_000, 200_000, 20, CORES[:4]


def fill(c, names, times):
    """Appends an event for each, so many times over, quickly."""
    path = c.file("values", b"".join(event(0, name, 8) + b"\n" for name in names))
    loaders = [spawn("sh", "-c", f"for _ in $(seq {len(range(p, times, 6))}); do kcat -P -b {c.api.bootstrap} -t old -p {p} -z zstd -X linger.ms=50 -l {path} || exit; done")
               for p in range(6)]
    need(not any([loader.wait() for loader in loaders]), "the appends failed")


def case(c):
    need_cores(4)
    c.create("old", 6, "plaintext")
    c.create("live", 6)
    names = [str(uuid.UUID(int=n * 0x9E3779B97F4A7C15F39CC0605CEDC835 % 2**128, version=4)) for n in range(PEOPLE)]
    fill(c, names, 6 if CONTROL else EVENTS // PEOPLE)
    c.before_backfill("old")
    path = c.file("list", "\n".join(names[::PEOPLE // STORM]) + "\n")
    for pid in [os.getpid(), *map(c.pid, c.all)]:
        pin(pid, FOUR)
    live = Trickle(c, "live", 6, rate=500)
    time.sleep(2)
    c.api("migrate/backfill", stream="old", timeout=60)
    need(until(lambda: c.migration("old")["events_sealed"] >= (6 if CONTROL else 1) * PEOPLE, 120, 0.2), "no backfill")
    began = time.time()
    c.must("erase", "--file", path, "--no-header", "--yes", "--until", "key-destroyed")
    took = time.time() - began
    return took < LIMIT, f"key-destroyed after {took:.1f} s; the slowest append took {live.slowest(began)} s"


run(case, in_memory=True)

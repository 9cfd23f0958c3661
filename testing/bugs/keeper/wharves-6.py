"""wharves-6: keepers that restart on starved cores with 600,000 tombstones have a leader, and give no lease until it has replayed its log."""
import datetime
import os
import time

from pressure import Trickle, hog, need_cores, pin
from rig import CONTROL, CORES, need, run, until

PEOPLE, HOGS, KEEPERS, REST = 0 if CONTROL else 600_000, 3, CORES[:4], CORES[4:]


def erase(c, first):
    return c.api.once("erase", node=0, timeout=70, ids=[f"user-{n}" for n in range(first, first + 100_000)], until="key-destroyed", skip_other_forms=True)[1].get("state")


def case(c):
    need_cores(6)
    c.create("live", 3)
    for first in range(0, PEOPLE, 100_000):
        need(until(lambda: erase(c, first) in ("key-destroyed", "erased"), 100), "a list failed")
    time.sleep(2)
    for pid in [os.getpid(), *map(c.pid, c.nodes)]:
        pin(pid, REST)
    live = Trickle(c, "live", 3, rate=20)
    time.sleep(2)
    c.kill(*c.keepers)
    for core in KEEPERS * HOGS:
        hog([core])
    c.each = lambda name: {"cores": KEEPERS}
    began = time.time()
    c.start(*c.keepers)
    served = until(lambda: min((at + took - began for at, took, _ in list(live.acks) if at > began), default=None), 240, 5)
    terms = [datetime.datetime.fromisoformat(line["time"]).timestamp() - began for name in c.keepers for line in c.log(name) if "lead" in line["message"].lower()]
    led = need(min((at for at in terms if at >= 0), default=None), "no leader")
    return served and served - led < 10, f"a leader after {led:.1f} s, and the first append after {served and round(served, 1)} s"


run(case, in_memory=True)

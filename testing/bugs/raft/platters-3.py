"""platters-3: every machine starts without its mount, and the mounts are then mended one machine at a time."""
import os
import shutil
import time

from rig import CONTROL, event, run, say, until


def case(c):
    c.create("orders", 1)
    c.load("orders", [event(n, n) for n in range(10)])
    time.sleep(3)
    c.kill(*c.all)
    for name in c.all:
        os.rename(f"{c.folder}/{name}", f"{c.folder}/{name}.own")
    c.start(*c.all)
    say("without mounts, healthy:", until(c.healthy, 25, 1), c.api.once("stream/list"))
    time.sleep(3)
    for names in [c.all] if CONTROL else [[name] for name in c.all]:
        c.kill(*names)
        for name in names:
            shutil.rmtree(f"{c.folder}/{name}")
            os.rename(f"{c.folder}/{name}.own", f"{c.folder}/{name}")
        c.start(*names)
        time.sleep(4)
    say("stopped:", c.stopped())
    c.kill(*c.all)
    c.start(*c.all)
    healthy = until(c.healthy, 60, 1)
    old = [name for name in c.all if any("old copy" in line["message"] for line in c.log(name))]
    say(c.alarms(), c.stopped(), {name: [line["message"][:150] for line in c.log(name)][-2:] for name in ("node-1", "node-2", "keeper-1")})
    if not healthy:
        for words in ("node", "vouch", "--all"), ("cluster", "recover", "--yes"), ("keeper", "recover", "--yes"):
            c.cli(*words, timeout=12)
    read = len(c.read("orders", seconds=5))
    return healthy and read == 10, f"Taken for old copies: {old}. Healthy by itself: {healthy}. {read} of 10 events can be read."


run(case)

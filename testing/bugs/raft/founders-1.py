"""founders-1: every machine but one keeper starts without its mount. Once all are mended, no group of the log nodes has a leader. CONTROL=1 leaves the mounts on."""
import os
import shutil
import time

from rig import CONTROL, event, run, say, until


def case(c):
    c.create("orders", 1)
    c.load("orders", [event(n, n) for n in range(10)])
    time.sleep(3)
    late, rest = c.keepers[0], c.all[1:]
    c.kill(*c.all)
    for name in [] if CONTROL else rest:
        os.rename(f"{c.folder}/{name}", f"{c.folder}/{name}.own")
    c.start(*rest)
    time.sleep(int(os.environ.get("LATE", 18)))
    c.start(late)
    time.sleep(20)
    for name in rest:
        c.kill(name)
        if not CONTROL:
            shutil.rmtree(f"{c.folder}/{name}")
            os.rename(f"{c.folder}/{name}.own", f"{c.folder}/{name}")
        c.start(name)
        time.sleep(3)
    healthy = until(c.healthy, 40, 1)
    alarms, read = sorted({kind for kind, _ in c.alarms()}), len(c.read("orders", seconds=5))
    if not healthy:
        say(c.api.once("partition/show", stream="orders", partition=0, timeout=8))
        for name in c.all:
            say(name, *[f'\n  {line["time"][11:21]} {line["message"][:130]}' for line in c.log(name) if "hardware" not in line["message"] and "no-leader" not in line["message"]][-28:] if os.environ.get("LOGS") else "")
        c.cli("node", "vouch", "--all", timeout=20)
        say("after vouching:", until(c.healthy, 15, 1), len(c.read("orders", seconds=5)), "events", c.alarms())
    return healthy and read == 10, f"Healthy by itself: {healthy}, with {alarms}. {read} of 10 events were served."


run(case)

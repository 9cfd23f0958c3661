"""platters-2: two of four log nodes start once without their mounts. Back on their own, complete disks, they need a disaster recovery."""
import os
import shutil
import time

from rig import CONTROL, event, run, say, until

PARTITIONS = tuple(range(8))
UNMOUNTED = ["node-3", "node-4"]


def case(c):
    c.create("orders", len(PARTITIONS))
    c.load("orders", [event(n, n) for n in range(160)], PARTITIONS)
    time.sleep(3)
    c.kill(*UNMOUNTED)
    if not CONTROL:  # Nothing is appended meanwhile.
        for name in UNMOUNTED:
            os.rename(f"{c.folder}/{name}", f"{c.folder}/{name}.own")
        c.start(*UNMOUNTED)
        time.sleep(20)
        c.kill(*UNMOUNTED)
        for name in UNMOUNTED:
            shutil.rmtree(f"{c.folder}/{name}")
            os.rename(f"{c.folder}/{name}.own", f"{c.folder}/{name}")
    c.start(*UNMOUNTED)
    healthy = until(c.healthy, 45, 1)
    alarms, read = sorted({kind for kind, _ in c.alarms()}), len(c.read("orders", PARTITIONS, 6))
    if not healthy:
        say("no leader:", [(group["kind"], group["number"]) for group in c.api("cluster/status")["groups"] if not group.get("leader")])
        for words in ("key-shard", "recover", "--no-backup"), ("partition", "recover-all"):
            c.cli(*words, "--yes")
        say("after the recoveries:", until(c.healthy, 30, 1), len(c.read("orders", PARTITIONS, 10)), "events")
    return healthy and read == 160, f"Healthy by itself: {healthy}, with {alarms}. {read} of 160 events were served."


run(case, "--nodes", 4)

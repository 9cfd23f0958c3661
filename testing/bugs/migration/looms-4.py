"""looms-4: a backfill that is short of disk fills each node's new room with files that nobody needs, and never ends."""
import collections
import glob
import json
import os
import shutil
import time

from rig import CONTROL, need, run, say, until

DISK_MB, PARTITIONS, EVENTS, BETWEEN = 480, 4, 12_000, 100


def order(n):
    return json.dumps({"type": "order", "n": n, "user": n % 500, "name": os.urandom(750).hex()})


def case(c):
    api = c.api

    def disks():
        def of(name):
            files = glob.glob(f"{c.folder}/{name}/groups/*/ranges/*.range")
            ranges = collections.Counter(path.rsplit("-", 1)[0] for path in files)
            return f"{name}: {len(files)} files for {len(ranges)} ranges, {shutil.disk_usage(f'{c.folder}/{name}').free >> 20} MB free"
        return "; ".join(map(of, c.nodes))

    def look():
        say((now := c.migration("orders"))["events_verified"], "of", now["events_total"], "verified.", disks())

    def fill(name):
        with open(f"{c.folder}/{name}/ballast", "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(file.name).free - (DISK_MB << 20) // 12)

    def free(name):
        os.unlink(f"{c.folder}/{name}/ballast")
        say("freed", name)

    def ends(seconds):
        return until(lambda: c.migration("orders")["state"] == "done", seconds, 1)

    def linger(name):
        """The operator takes up to BETWEEN seconds over the next node. Nothing changes once this one is full."""
        def settled():
            return shutil.disk_usage(f"{c.folder}/{name}").free < (DISK_MB << 20) // 12 + (1 << 20) or ends(0)
        until(settled, BETWEEN, 1)
        look()
    for name in c.nodes:
        c.shrink(name, DISK_MB)
    need(until(c.healthy, 120), "no restart")
    c.create("orders", PARTITIONS, "plaintext")
    for partition in range(PARTITIONS):
        c.load("orders", [order(n) for n in range(EVENTS)], [partition])
    c.before_backfill("orders")
    needs = api("migrate/disk-needs", stream="orders", timeout=30)
    say("the backfill needs", needs)
    for name in c.nodes:
        fill(name)
    api("migrate/backfill", stream="orders")
    need(until(lambda: "migration-stalled" in dict(c.alarms()), 30), "it did not stall")
    look()
    for name in c.nodes:
        free(name)
        if not CONTROL and name != c.nodes[-1]:
            linger(name)
    done = ends(75)
    look()
    if done:
        return True, "the backfill ended"
    stuck = c.migration("orders")
    say("alarms:", c.alarms())
    api("migrate/pause", stream="orders")
    time.sleep(5)
    api("migrate/resume", stream="orders")
    say("after a pause and a resume it", "ends." if ends(60) else "is still stuck.", disks())
    return False, f"with room for it on every disk, the backfill stood at {stuck['events_verified']} of {stuck['events_total']} events"


run(case)

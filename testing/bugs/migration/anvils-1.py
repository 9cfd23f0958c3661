"""anvils-1: a disk that fails the writes of range files doesn't stop its node, and the alarm blames the other replicas."""
import json
import os
import signal
from pathlib import Path

from rig import CONTROL, POLICY, need, run, sh, until


def case(c):
    c.create("orders", 1, "plaintext")
    c.load("orders", [json.dumps({"type": "order", "user": f"u{n % 500}", "n": n, "name": os.urandom(100).hex()}) for n in range(20_000)])
    sh(f"gcc -O2 -shared -fPIC -o {c.work}/failing.so {Path(__file__).with_name('failing-ranges.c')}")
    c.each = lambda name: {"env": {"LD_PRELOAD": f"{c.work}/failing.so", "DISK_FAILS": f"{c.work}/fails"}}
    c.kill("node-2", how=signal.SIGTERM)
    c.start("node-2")
    need(until(lambda: c.api.once("alarms", node=1)[0] == 200 and c.healthy(), 120), "no restart")
    migrate = ["migrate", "run", "orders", "--policy", c.file("policy.yaml", POLICY), "--yes"]
    c.must(*migrate, "--until", "writers")
    if CONTROL:
        code, said = c.cli(*migrate, timeout=120)
        return code == 0, said
    c.file("fails", "")
    c.cli(*migrate, timeout=20)
    stopped, status = until(c.stopped, 75), c.migration("orders")
    return "node-2" in stopped, f"stopped: {stopped}; the migration is at {status.get('step')}: {status.get('waiting_for')}. Alarms: {c.alarms()}"


run(case)

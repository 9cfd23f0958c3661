"""sifters-5: an export that resumes after `quarantine assign` lacks the assigned event, which an unbroken run has."""
import json
import os
import subprocess
import time

from rig import CONTROL, need, run, spawn

POLICY = "unattributed: quarantine\nentities: {'*': {clear: [$.n], people: [{id: $.user, owns: [$.address]}]}}"


def case(c):
    c.create("orders", 1, policy=POLICY)
    c.load("orders", [json.dumps({"n": 0, "address": "2 New Quay"}), *(json.dumps({"n": n, "user": 18, "address": "x"}) for n in range(1000))])
    assign = ["quarantine", "assign", "orders", "--partition", 0, "--offset", 0, 17, "--yes"]
    export = ["person", "export", "--file", c.file("ids.txt", "17\n18\n"), "--out", f"{c.work}/answers"]
    if CONTROL:
        c.must(*assign)
    first = spawn(c.api.launcher, *export, "--max-rate", 40, env={**os.environ, "SHREDLOG_PROFILE": c.api.profile}, stderr=subprocess.DEVNULL)
    time.sleep(12)
    first.kill()
    first.wait()
    if not CONTROL:
        c.must(*assign)
    need("from" in (said := c.must(*export)), "the export neither resumed nor started again")
    hers = open(f"{c.work}/answers/17.jsonl").read()
    return "New Quay" in hers, f"Her file has {len(hers.splitlines())} events. The export said: {said}"


run(case, "--nodes", 1)

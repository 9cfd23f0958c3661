"""latches-5: requests, even refused ones, write texts of any length to the audit trail, which is kept for ever."""
import os
import signal
import time

from rig import CONTROL, need, run, sh, until


def case(c):
    token = c.user("desk", "export")
    c.create("orders", 1)

    def size():
        return int(sh(f"du -sm {c.folder}/node-1 || true").split()[0])
    before, began, answers = size(), time.time(), []
    for _ in range(12):  # It names nobody, so it is refused.
        answers.append(c.api.once("person/export", token=token, timeout=70, ref="DSAR-1" if CONTROL else os.urandom(15_000_000).hex())[0])
    seconds = time.time() - began
    c.kill("node-1", how=signal.SIGTERM)
    c.start("node-1")
    need(until(c.healthy, 90), "no restart")
    grown = size() - before
    return grown < 100, f"12 requests got {set(answers)} in {seconds:.0f} s. After a restart the node's folder is {grown} MB larger. Alarms: {c.alarms()}"


run(case, "--secure", "--nodes", 1)

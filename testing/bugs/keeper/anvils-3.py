"""anvils-3: after half of the keepers are lost, one damaged tally stops new keys, and neither recovery nor replacement ends that."""
import os
import time
from pathlib import Path

from cluster import SHREDLOG
from rig import CONTROL, PORT, event, need, run, until


def store(c, group, seconds=30):
    """Appends an event for each of 20 new people, and says how many were acknowledged."""
    writer, errors = c.producer(message_timeout_ms=seconds * 1000), []
    for n in range(20):
        writer.produce("orders", event(n, f"{group}{n}"), partition=0, on_delivery=lambda error, _: errors.append(error))
    writer.flush(seconds + 2)
    return sum(error is None for error in errors)


def start(c, name):
    def starts():
        return sum("is ready" in line["message"] for line in c.log(name))
    Path(f"{c.folder}/logs/{name}.log").touch()
    before = starts()
    c.start(name)
    need(until(lambda: starts() > before, 60), f"{name} did not start")


def case(c):
    c.create("orders", 1)
    time.sleep(3)
    need(store(c, "a") + store(c, "b") == 40, "the first people were not stored")
    need(os.path.exists(f"{c.folder}/keeper-3/tally") or store(c, "c"), "no tally")
    c.kill("keeper-1", "keeper-2", "keeper-3")  # The first two are gone for good.
    if not CONTROL:
        c.file(f"{c.folder}/keeper-3/tally", "")
    start(c, "keeper-3")
    time.sleep(4)
    c.must("keeper", "recover", "--yes")
    for old, new, port in ("keeper-1", "keeper-5", PORT + 80), ("keeper-2", "keeper-6", PORT + 90):
        c.must("node", "add", c.folder, new, "--roles", "keeper", "--zone", new, "--port", port)
        c.ports[new], c.launchers[new] = port + 1, SHREDLOG
        start(c, new)
        c.cli("keeper", "replace", old, "--with", new, "--yes", timeout=15)
        c.cli("node", "remove", old, "--yes", timeout=5)
    stored = store(c, "d", 15)
    c.cli("keeper", "status")
    return stored == 20, f"{stored} of 20 new people's events were stored in 15 s. Alarms: {c.alarms()}"


run(case)

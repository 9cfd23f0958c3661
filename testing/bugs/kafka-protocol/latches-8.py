"""latches-8: one OffsetForLeaderEpoch that names a topic 240,000 times, from a user with no grant, stops the node's other clients."""
import os
import struct
import time
from contextlib import suppress

from pressure import Bystander
from rig import CONTROL, need, run, say, until
from wire import Link


def case(c):
    c.create("orders", 1)
    c.user("billing", "read", stream="orders")
    c.user("nobody")
    bystander, committer = Bystander(c), Link(c.api, 0, "billing", timeout=20)
    need(until(lambda: committer.commit("billing", "orders", 0) == 0, 30), "no commit")
    names = [os.urandom(4).hex().encode() if CONTROL else b"abcdefgh" for _ in range(240_000)]
    with Link(c.api, 0, "nobody") as link, suppress(OSError):
        link.socket.settimeout(3)
        link.send(23, 2, struct.pack(">i", len(names)) + b"".join(struct.pack(">h8si", 8, name, 0) for name in names))
        link.receive()
        say("the request was answered")
    began, code = time.time(), "no answer"
    with suppress(OSError):
        code = committer.commit("billing", "orders", 0)
    took = time.time() - began
    return (code == 0 and took < 5 and bystander.longest() < 5,
            f"with that client gone, another's commit got {code} after {took:.0f} s, and an append has waited {bystander.longest()} s. Alarms: {c.alarms()}")


run(case, "--secure", "--nodes", 1)

"""latches-7: one refused JoinGroup, by a user with no grant, leaves administrators unable to list any group."""
import struct
import time
from contextlib import suppress

from rig import CONTROL, need, run, say, until
from wire import Link


def ask(c, user, key, version, body):
    """The answer's error code, or None for a closed connection."""
    with suppress(OSError), Link(c.api, 0, user) as link:
        link.send(key, version, body)
        return struct.unpack(">h", link.receive().read(2))[0]


def text(value):
    return struct.pack(">h", len(value)) + value


def case(c):
    c.user("nobody")
    need(until(lambda: ask(c, "admin", 16, 0, b"") == 0, 30), "no list")
    protocols = struct.pack(">i", 1) + text(b"range") + struct.pack(">i", 10) + bytes(10)
    join = text(b"nobody") + struct.pack(">ii", 30_000, 1000) + text(b"") + text((b"x" if CONTROL else b"\xff") * 12_000) + protocols
    say("the join's error code:", ask(c, "nobody", 11, 1, join))
    lists = []
    for _ in range(3):
        time.sleep(4)
        lists.append("closed" if ask(c, "admin", 16, 0, b"") is None else "answered")
    return "closed" not in lists, f"with that client gone, an administrator's ListGroups: {lists}. Alarms: {c.alarms()}"


run(case, "--secure", "--nodes", 1)

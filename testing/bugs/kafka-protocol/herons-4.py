"""herons-4: a JoinGroup whose client id is long and not UTF-8 breaks descriptions of groups, as latches-7's protocol type broke lists. CONTROL=1 gives a sound id."""
import struct
import time
from contextlib import suppress

from rig import CONTROL, need, run, say, until
from wire import Link


def text(value):
    return struct.pack(">h", len(value)) + value


def ask(c, key, version, body, client=b"admin"):
    """The answer, or None for a closed connection."""
    with suppress(OSError), Link(c.api, 0, "") as link:
        data = struct.pack(">hhi", key, version, 0) + text(client) + body
        link.socket.sendall(struct.pack(">i", len(data)) + data)
        return link.receive().read()


def join(c, group, client):
    protocols = struct.pack(">i", 1) + text(b"range") + struct.pack(">i", 10) + bytes(10)
    reply = ask(c, 11, 1, text(group) + struct.pack(">ii", 60_000, 60_000) + text(b"") + text(b"consumer") + protocols, client)
    return reply and reply[:2].hex()


def case(c):
    need(until(lambda: join(c, b"billing", b"billing") == "0000", 30), "no join")
    say("the odd join:", join(c, b"odd", (b"x" if CONTROL else b"\xff") * 12_000))
    say("others' joins:", [join(c, b"g%d" % n, b"plain") for n in range(12)])
    answers = []
    for _ in range(3):
        time.sleep(4)
        answers.append("closed" if ask(c, 15, 0, struct.pack(">i", 2) + text(b"billing") + text(b"odd")) is None else "answered")
    say([line["message"][:200] for line in c.log("node-1") if line["level"] in ("warn", "error")][-5:])
    return "closed" not in answers, f"with that client gone, DescribeGroups of every group: {answers}"


run(case, "--nodes", 1)

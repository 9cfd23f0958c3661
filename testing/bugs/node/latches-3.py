"""latches-3: one client with no token shuts everyone out of the admin port, by 1,000 connections that have sent a byte."""
import resource
import socket
import time

from rig import CONTROL, run, say


def case(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    held = []
    for address in c.api.admin:
        host, port = address.split(":")
        for _ in range(900 if CONTROL else 1010):
            link = socket.create_connection((host, int(port)), source_address=("127.0.0.2", 0))  # Operators come from 127.0.0.1.
            link.send(b"\x16")
            held.append(link)
    time.sleep(1)
    answers = []
    for _ in range(5):
        answers += [c.api.once("erase", ids=["17"], timeout=10)[0]]
        time.sleep(3)
    say("the log's last warning:", [line["message"][:100] for line in c.log("node-1") if line["level"] != "info"][-1:])
    for link in held:
        link.close()
    time.sleep(2)
    c.api("erase", ids=["17"], timeout=70)
    return all(answer == 200 for answer in answers), f"an administrator's erasures over 15 s got {answers} (0 is a closed connection). Alarms afterwards: {c.alarms()}"


run(case, "--secure", "--nodes", 1)

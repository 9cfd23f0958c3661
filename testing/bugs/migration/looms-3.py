"""looms-3: a range whose sealed file takes over 60 s to copy is sealed again for ever, and each try stays on every disk."""
import base64
import glob
import os
import random
import subprocess
import time

from rig import CONTROL, need, run, say, until

EVENTS, BYTES, MBITS, SECONDS = 440, 250_000, 25, 220


def document(n):
    """Its text compresses well, so that all of them make one range."""
    line = base64.b64encode(random.randbytes(BYTES if CONTROL else 3000))
    return b'{"type":"order","n":%d,"user":%d,"name":"%s"}' % (n, n % 50, (line * (BYTES // len(line) + 1))[:BYTES])


def cap_links(c):
    def tc(words):
        subprocess.run(["tc", *words.split()], check=True, stderr=subprocess.DEVNULL)
    tc("qdisc add dev lo root handle 1: htb")
    peers = ", ".join(str(c.ports[name]) for name in c.nodes)
    rules = "add table inet caps\nadd chain inet caps out { type filter hook output priority 2; }\n"
    for number, name in enumerate(c.nodes, 1):
        tc(f"class add dev lo parent 1: classid 1:{number} htb rate {MBITS}mbit burst 128k cburst 128k")
        tc(f"qdisc add dev lo parent 1:{number} bfifo limit 4m")
        rules += "".join(f"add rule inet caps out meta skgid {c.ports[name]} tcp {end} {{ {peers} }} meta length gt 1400 meta priority set 1:{number}\n"
                         for end in ("sport", "dport"))
    c.nft(rules)


def case(c):
    api = c.api

    def files():
        sizes = [os.path.getsize(path) for path in glob.glob(f"{c.folder}/node-*/groups/*/ranges/*.range")]
        return f"{len(sizes)} range files of {sum(sizes) >> 20} MB in all"
    c.create("orders", 1, "plaintext")
    c.load("orders", map(document, range(EVENTS)), compression_codec="zstd")
    say("history takes", api("stream/stats", stream="orders")["partitions"][0]["log_bytes"] >> 20, "MB")
    c.before_backfill("orders")
    cap_links(c)
    api("migrate/backfill", stream="orders")
    end = time.time() + SECONDS
    while not (done := until(lambda: c.migration("orders")["state"] == "done", min(30, end - time.time()), 1)) and time.time() < end:
        say(c.migration("orders")["events_sealed"], "events are sealed;", files())
    retries = sum("Too few replicas took the file" in line["message"] for name in c.nodes for line in c.log(name))
    say(c.migration("orders"), files(), f"after {retries} wasted tries")
    say("alarms:", c.alarms())
    if done:
        return True, "the backfill ended"
    need(retries, "it was slow for another reason")
    return False, f"the backfill had not ended after {SECONDS} s and {retries} tries, and the disks have {files()}"


run(case)

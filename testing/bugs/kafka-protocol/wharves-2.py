"""wharves-2: with the manual's time limits, the logins of 300 Java consumers collapse at a node that has one busy core."""
import json
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from pressure import crowd, hog, need_cores, pin
from rig import CONTROL, CORES, NOISE, background, need, run, say, until

CONSUMERS, PARTITIONS, WATCH = 300, 3, 60
OWN, REST, CLIENT_CORES, VICTIM = CORES[:1], CORES[1:3], CORES[3:], "node-3"
HOGS = 5  # On a quick host it takes more.
LIMITS = [] if CONTROL else ["request.timeout.ms=3000", "socket.connection.setup.timeout.ms=1500", "socket.connection.setup.timeout.max.ms=3000", "retry.backoff.max.ms=100"]


def case(c):
    need_cores(6)
    c.create("live", PARTITIONS)
    c.api.admit("writer", "*", "write")
    names = [f"reader-{n:03}-{NOISE[n * 6:n * 6 + 6]}" for n in range(CONSUMERS)]
    with ThreadPoolExecutor(8) as pool:
        list(pool.map(lambda name: (c.api.admit(name, "live", "read", "open"), c.api("consumer/set", name=name, stream="live", reads="open", new_name=True)), names))
    secure = ["security.protocol=SASL_SSL", "sasl.mechanism=SCRAM-SHA-256", "ssl.truststore.type=PEM", f"ssl.truststore.location={c.api.authority}"]
    clients = crowd(c, {name: c.api.passwords[name] for name in ["writer", *names]}, secure + LIMITS, "live", PARTITIONS, 100, stdout=subprocess.PIPE, text=True)
    seconds = []
    background(lambda: [seconds.append(json.loads(line)) for line in clients.stdout])
    need(until(lambda: len(seconds) > 3 and all(min(s[2]) > CONSUMERS * 0.9 for s in seconds[-3:]), 120), f"the crowd did not settle: {seconds[-3:]}")
    mine = [g["number"] for g in c.groups("live") if g["leader"] == VICTIM]
    say("settled;", VICTIM, "leads", mine)
    c.each = lambda name: {"cores": OWN, "memory": 2048, "alone": True}
    c.kill(VICTIM)
    for name in c.running:
        pin(c.pid(name), REST)
    for pid in clients.pid, os.getpid():
        pin(pid, CLIENT_CORES)
    time.sleep(4)
    c.start(VICTIM)
    need(until(lambda: c.api.once("alarms", node=c.nodes.index(VICTIM), timeout=2)[0] == 200, 60), "it did not start")
    for _ in range(HOGS):
        hog(OWN)
    began, first, calm = time.time(), len(seconds), 0
    while time.time() < began + WATCH:
        time.sleep(3)
        leads = [g["number"] for g in c.api.once("cluster/status", node=0, timeout=2)[1].get("groups", []) if g.get("stream") == "live" and g.get("leader") == VICTIM]
        say(f"leads {leads}; producers {[s[1][mine[0]] for s in seconds[-3:]]}; readers {[s[2][mine[0]] for s in seconds[-3:]]}")
        calm = calm + 1 if leads and min(min(s[2]) for s in seconds[-3:]) > CONSUMERS * 0.9 else 0
        if calm == 3:
            break

    def longest(bad):
        return max((len(spell) for p in range(PARTITIONS) for spell in "".join("x" if bad(s, p) else " " for s in seconds[first:]).split()), default=0)
    no_appends, few_readers = longest(lambda s, p: s[1][p] < 12), longest(lambda s, p: s[2][p] < CONSUMERS * 0.9)
    return max(no_appends, few_readers) < 13, f"on one partition, some of the 12 producers got nothing through for {no_appends} s, and over a tenth of the consumers got nothing for {few_readers} s"


run(case, "--secure", in_memory=True)

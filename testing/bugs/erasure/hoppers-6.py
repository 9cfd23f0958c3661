"""hoppers-6: the first erasure stops MirrorMaker 2 between two clusters, if it keeps the topics' names."""
import json
import time
from contextlib import closing
from pathlib import Path

from rig import CLIENTS, CONTROL, PORT, Cluster, cleanups, event, java, need, run, spawn, until


def case(c):
    def copied():
        return len({json.loads(value)["n"] for value in standby.read("orders")})
    standby = cleanups.enter_context(closing(Cluster(f"{c.work}/standby", PORT + 100)))
    for one in c, standby:
        one.create("orders", 1)
        for pattern in "mm2-*", "heartbeats", "A.*":
            one.must("stream", "rule", "add", pattern, "--no-personal-data")
    settings = c.file("mm2.properties", f"""clusters=A,B
A.bootstrap.servers={c.api.bootstrap}
B.bootstrap.servers={standby.api.bootstrap}
A->B.enabled=true
replication.policy.class=org.apache.kafka.connect.mirror.IdentityReplicationPolicy
refresh.topics.interval.seconds=3
emit.heartbeats.enabled=false
offset.storage.partitions=1
status.storage.partitions=1
plugin.discovery=service_load
""" + ("topics.exclude=shredlog-.*,mm2.*,__.*\n" if CONTROL else ""))
    with open(f"{c.work}/mm2.log", "w") as log:
        spawn(java(), "-Xmx600m", "-XX:TieredStopAtLevel=1", "-cp", f"{CLIENTS}/target/mirror/*", "org.apache.kafka.connect.mirror.MirrorMaker", settings, stdout=log, stderr=log)
    c.load("orders", [event(n, f"b{n}") for n in range(10)])
    need(until(lambda: copied() == 10, 120), "no first copies")
    for one in c, standby:
        need(until(lambda: one.api("erase", ids=["b1"], until="erased", timeout=40)["state"] == "erased", 60), "no erasure")
    time.sleep(25)
    c.load("orders", [event(n, f"b{n}") for n in range(10, 20)])
    arrived = until(lambda: copied() == 20, 40)
    print(*[line[:330] for line in Path(log.name).read_text().splitlines() if " ERROR " in line or "Caused by" in line][-5:], sep="\n")
    return arrived, f"the standby has {copied()} of 20 orders, and the alarms {standby.alarms()}"


run(case)

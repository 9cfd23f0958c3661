"""wharves-5: a front whose link only has a short queue loses probes in its own bursts, calls itself slow, and hands over to stores."""
import re
import subprocess
import time

from pressure import Trickle, crowd, need_cores
from rig import CONTROL, CORES, Cluster, need, run, say, until

FRONT, CONSUMERS, WATCH = "node-1", 0 if CONTROL else 100, 30


def apart(text):
    """Nodes of one host hardly probe each other."""
    return re.sub(r'(name: "node-(\d+)"\n(?:.*\n)*?\s+host: "127.0.0.)1"', r'\g<1>1\2"', text)


def on_own_hosts(folder, port, *options):
    def moved(addresses):
        return [address.replace("127.0.0.1", f"127.0.0.1{n}") for n, address in enumerate(addresses, 1)]
    c = Cluster(folder, port, *options, refound=apart, each=lambda name: {"cores": CORES[:4]})
    c.api.admin, c.api.bootstrap = moved(c.api.admin), ",".join(moved(c.api.bootstrap.split(",")))
    return c


def case(c):
    def leaders():
        return {g["number"]: g.get("leader") for g in c.api.once("cluster/status", node=1)[1].get("groups", []) if g.get("stream") == "live"}
    need_cores(6)
    c.create("live", 6)
    need(until(lambda: set(leaders().values()) == set(c.nodes[:3]), 40), "the fronts don't lead")
    mine, names = [p for p, node in leaders().items() if node == FRONT], [f"reader-{n:03}" for n in range(CONSUMERS)]
    for name in names:
        c.api("consumer/set", name=name, stream="live", reads="open", new_name=True)
    crowd(c, dict.fromkeys(["writer", *names], "none"), ["fetch.min.bytes=262144", "fetch.max.wait.ms=200"], "live", 6, 4000, cores=CORES[4:], stdout=subprocess.DEVNULL)
    live = Trickle(c, "live", 6, rate=100, user=lambda n: n % 50)
    time.sleep(15)
    ports = f'{c.ports[FRONT]}, {c.api.bootstrap.split(",")[0].split(":")[1]}'
    subprocess.run("ip link set lo mtu 1500 gso_max_size 1500".split(), check=True)
    c.nft(f"""add table inet link
        add chain inet link sent
        add rule inet link sent counter
        add rule inet link sent limit rate over 25000/second burst 100 packets counter drop
        add chain inet link in {{ type filter hook input priority 0; }}
        add rule inet link in tcp sport {{ {ports} }} goto sent
        add rule inet link in ct mark {c.ports[FRONT]} ct direction original goto sent\n""")
    began, moves, last = time.time(), [], {p: FRONT for p in mine}
    while time.time() < began + WATCH:
        time.sleep(0.5)
        for p, node in leaders().items():
            if p in mine and node and node != last[p]:
                last[p] = node
                moves.append((round(time.time() - began), p, node))
    counts = re.findall(r"packets (\d+) bytes (\d+)", subprocess.run("nft list table inet link".split(), capture_output=True, text=True).stdout)
    took = sorted(t for at, t, p in list(live.acks) if at > began and p in mine)
    say([line["message"] for line in c.log(FRONT) if re.search("slow|fit", line["message"])][-6:])
    say(f"it sent {int(counts[0][1]) / WATCH / 1e6:.1f} MB/s in {counts[0][0]} packets, of which {counts[1:] and counts[1][0]} overflowed")
    return not moves, f"moves (second, partition, leader): {moves}; its appends' p50, p99 and slowest: {[round(took[int(q * (len(took) - 1))], 2) for q in (0.5, 0.99, 1)]} s"


run(case, "--stores", 6, kind=on_own_hosts, in_memory=True)

"""lenders-3: in the manual's layout for 45 million people, one dead key-shard node stops every erasure and every new person.

sizing.md gives 45 million people six key-shard nodes of 4,096 MB. This is a sixteenth of both: 2,812,500 people and 256 MB, in three zones.
After 90 s the dead node's shards all go to its zone's other node, which is then full. CONTROL=1 kills nobody.
"""
import json, os, shutil, signal, subprocess, sys, tempfile, time, traceback
import yaml
from confluent_kafka import Producer
from cluster import SHREDLOG, Api, Cluster

CONTROL, ALL, BEGAN = os.environ.get("CONTROL") == "1", ["log", "key-shard", "controller"], time.monotonic()


class Zoned(Cluster):
    """The rig's cluster, made by `cluster init` from an inventory. A node's zone is the letter after its dash."""

    def __init__(self, folder, nodes, people=1000):
        assert os.environ.get("HISTORY_OWN_NAMESPACE"), "start this through testing/history/run"
        nodes = {**nodes, **{f"keeper-{z}": {"roles": ["keeper"]} for z in "abcd"}}
        rows = [{"name": n, "host": "127.0.0.1", "zone": n.split("-")[1][0], "port": 24000 + 3 * i, "roles": list(ALL), "memory_mb": 1024, **more}
                for i, (n, more) in enumerate(nodes.items())]
        with open(f"{folder}.yaml", "w") as file:
            json.dump({"people": people, "data": folder, "nodes": rows}, file)
        subprocess.run([SHREDLOG, "cluster", "init", f"{folder}.yaml", folder], check=True, stdout=subprocess.DEVNULL)
        os.mkdir(f"{folder}/logs")
        self.folder, self.running, self.deaths, self.may_stop = folder, {}, [], False
        self.ports, self.all = {r["name"]: r["port"] + 1 for r in rows}, list(nodes)
        self.nodes, self.keepers = ([r["name"] for r in rows if role in r["roles"]] for role in ("log", "keeper"))
        self.api, self.launchers = Api(folder), dict.fromkeys(self.all, SHREDLOG)
        self.heal()
        self.start(*self.all)

    def add(self, name):
        port = max(self.ports.values()) + 2
        code, text = self.api.cli("node", "add", self.folder, name, "--zone", name.split("-")[1][0], "--port", port, "--memory-mb", 1024)
        assert not code, text
        self.ports[name], self.launchers[name] = port + 1, SHREDLOG
        self.all.append(name), self.nodes.append(name), self.api.admin.append(f"127.0.0.1:{port + 2}")

    def groups(self, stream=None):
        return [g for g in self.api("cluster/status")["groups"] if stream in (None, g.get("stream"))]

    def healthy(self):
        status = self.api("cluster/status")
        return status["healthy"] and not any(g["leaving"] for g in status["groups"])

    def empties(self, *names):
        until(f"{names} to be empty", lambda: not any(self.api("node/remaining", name=n)["replicas"] for n in names), 200)

    def alarms(self):
        return sorted({a["kind"] for a in self.api("alarms")})

    def append(self, stream, values, seconds=20, **where):
        """How many of them are acknowledged."""
        if "writer" not in self.api.passwords:
            self.api.admit("writer", "*", "write")
        producer, acked = Producer({**self.api.kafka("writer"), "enable.idempotence": True, "message.timeout.ms": seconds * 1000}), []
        for value in values:
            producer.produce(stream, value, on_delivery=lambda error, _: acked.append(not error), **where)
        producer.flush(seconds + 2)
        return sum(acked)


def say(*words):
    print(f"{time.monotonic() - BEGAN:6.1f}", *words, flush=True)


def within(seconds, test, pause=0.3):
    end = time.monotonic() + seconds
    while not (got := test()) and time.monotonic() < end:
        time.sleep(pause)
    return got


def until(what, test, seconds=90, pause=0.3):
    got = within(seconds, test, pause)
    assert got, f"timed out: {what}"
    return got


def main(case, nodes, **options):
    work, cluster, code = tempfile.mkdtemp(), None, 2
    try:
        cluster = Zoned(f"{work}/cluster", nodes, **options)
        until("health", cluster.healthy)
        code = int(bool(case(cluster, cluster.api)))
    except Exception:
        traceback.print_exc()
    finally:
        if cluster:
            cluster.close()
        if not os.environ.get("KEEP"):
            shutil.rmtree(work, ignore_errors=True)
        say("exit", code)
        os._exit(code)


PEOPLE = 45_000_000 // 16
POLICY = """entities: {crowd: {clear: ['$.p[*].i'], people: [{id: '$.p[*].i', owns: ['$.p[*].n']}]}}"""


def crowd(first, count):
    return ('{"p":[%s]}' % ",".join('{"i":%d,"n":"x"}' % i for i in range(first, first + count))).encode()


def case(c, api):
    def works(turn):
        status, reply = api.once("erase", ids=[str(turn)], until="key-destroyed")
        acked = c.append("orders", [crowd(10**8 * turn + n, 1) for n in range(20)], 15)
        say("erase:", status, reply.get("state") or reply, "| new people acknowledged:", acked, "of 20 | alarms", c.alarms(), "| stopped", c.died())
        return status == 200 and acked == 20

    def shares():
        return {n: sum(n in g["replicas"] for g in groups) for groups in [c.groups()] for n in c.all if n.startswith("keys")}
    api("stream/create", name="orders", partitions=3, contents="sealed", policy=POLICY, timeout=30)
    assert c.append("orders", (crowd(first, 100) for first in range(0, PEOPLE, 100)), 240) == PEOPLE // 100
    time.sleep(11)
    say("loaded; shards on each node", shares())
    assert works(1) and not {"key-shards-large", "ledger-large"} & set(c.alarms())
    if not CONTROL:
        c.kill("keys-a1")
        within(130, lambda: not api("node/remaining", name="keys-a1")["replicas"], 1)
    time.sleep(11)
    say("shards on each node", shares())
    return not works(2)


main(case, {**{f"node-{z}": {"roles": ["log", "controller"], "memory_mb": 2048} for z in "abc"},
            **{f"keys-{z}{n}": {"roles": ["key-shard"], "memory_mb": 256} for z in "abc" for n in (1, 2)}}, people=PEOPLE)

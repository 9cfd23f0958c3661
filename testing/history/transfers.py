"""Stock clients' transactions behind a delaying proxy, through faults and a migration. Run by itself, it is librdkafka's teller."""
import collections
import glob
import itertools
import json
import os
import pathlib
import signal
import subprocess
import sys
import time

from confluent_kafka import KafkaException, Producer, TopicPartition

from clients import consumer
from model import now
from proxy import Proxy, background
from weather import Weather

HERE = pathlib.Path(__file__).parent
EVENT = '{"transfer": "?", "name": "Person of ?"}'
POLICY = "entities: {row: {clear: [key, $.transfer], people: [{id: $.transfer, owns: [$.name]}]}}"
COPIES = ("streams", "flink-incrementing", "flink-pooling")
LAST = "last"


def java(jars, program):
    return [f"{os.environ['JAVA_HOME']}/bin/java", "-Xmx600m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1",
            "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn", "-cp", f"{HERE}/jvm/target/{jars}/*", f"{HERE}/jvm/{program}.java"]


def teller(name):
    """Writes each transfer to both partitions, and aborts one in five. After any failure it makes a new producer."""
    producer = None
    for number in itertools.count(1):
        transfer = f"{name}-{number}"
        try:
            if producer is None:
                producer = Producer({"bootstrap.servers": os.environ["BOOTSTRAP"], "transactional.id": name,
                                     "transaction.timeout.ms": 20_000, "socket.timeout.ms": 4000, "log_level": 0})
                producer.init_transactions(30)
            producer.begin_transaction()
            write(producer, transfer)
            if number % 5 == 0:
                producer.abort_transaction(30)
            else:
                print("asked", transfer)
                producer.commit_transaction(30)
                print("acknowledged", transfer)
        except KafkaException as error:
            print(transfer, error, file=sys.stderr)
            producer = None
        time.sleep(0.05)


def write(producer, transfer):
    for partition in (0, 1):
        producer.produce("ledger", EVENT.replace("?", transfer), None, partition)
    producer.flush(30)


def read(api, stream, enough):
    """How often each transfer is in a stream, once that is enough or two minutes have passed."""
    client, got, deadline = consumer(api, "auditor"), collections.Counter(), now() + 120
    client.assign([TopicPartition(stream, partition, 0) for partition in (0, 1)])
    while ((messages := client.consume(10_000, 2)) or not enough(got)) and now() < deadline:
        got.update(json.loads(m.value())["transfer"] for m in messages if not m.error())
    client.close()
    return got


def judge(asked, acknowledged, got):
    """The cases of each rule that is broken."""
    broken = {"aborted-read": [t for t in got if t not in asked],
              "lost-write": [t for t in acknowledged if not got[t]],
              "torn": [t for t in got if got[t] == 1],
              "stored-twice": [t for t in got if got[t] > 2],
              "hanging": [LAST] if got[LAST] < 2 else []}
    return {rule: cases for rule, cases in broken.items() if cases}


def unnoticed(asked, acknowledged, got):
    """The rules that miss a violation which is planted in the record."""
    one = min(acknowledged)
    plants = {"aborted-read": ("java4-5", 2), "lost-write": (one, 0), "torn": (one, 1), "stored-twice": (one, 3), "hanging": (LAST, 0)}
    return [rule for rule, (transfer, count) in plants.items()
            if transfer not in judge(asked, acknowledged, collections.Counter({**got, transfer: count})).get(rule, ())]


class Programs:
    """The clients' processes, each with its output in the work folder."""

    def __init__(self, api, work):
        self.api, self.work, self.running = api, work, {}
        self.tellers = {"librdkafka": [sys.executable, __file__], "kafkajs": ["node", f"{HERE}/teller.js"],
                        "java3": java("java3", "Teller"), "java4": java("java4", "Teller")}

    def start(self, *names):
        checkpoints = sorted(glob.glob(f"{self.work}/flink/*/chk-*/_metadata"), key=os.path.getmtime) if "flink" in names else []
        commands = {**self.tellers, "streams": java("java4", "StreamsCopy"), "flink": java("flink", "FlinkCopy") + checkpoints[-1:]}
        for name in names:
            env = {**os.environ, "BOOTSTRAP": self.api.bootstrap, "NAME": name, "EVENT": EVENT, "STATE": f"{self.work}/{name}",
                   "NODE_PATH": f"{HERE}/../acceptance/clients/node_modules"}
            with open(f"{self.work}/{name}.out", "a") as out, open(f"{self.work}/{name}.err", "a") as err:
                self.running[name] = subprocess.Popen(commands[name], env=env, stdout=out, stderr=err)

    def kill(self, *names):
        for name in names:
            self.running[name].kill()
            self.running.pop(name).wait()

    def said(self, word, *names):
        lines = [line.split() for name in names or self.tellers for line in pathlib.Path(self.work, f"{name}.out").read_text().splitlines()]
        return {line[1] for line in lines if line[:-1] == [word]}

    def demand_commits(self):
        before, deadline = {name: self.said("acknowledged", name) for name in self.tellers}, now() + 120
        while stuck := [name for name in before if len(self.said("acknowledged", name) - before[name]) < 10]:
            assert now() < deadline, f"no more commits from {stuck}"
            time.sleep(0.5)


def weather(c, programs, policy, say):
    """A fault during each step of the ledger's migration. At the end Flink's own output is migrated."""
    def away(how, back, names, seconds):
        how(*names)
        time.sleep(seconds)
        back(*names)

    def freeze(node):
        away(lambda name: c.send(signal.SIGSTOP, name), lambda name: c.send(signal.SIGCONT, name), [node], 7)

    steps = {"readers": lambda: away(c.kill, c.start, [c.leader("partition", 0, "ledger")], 3),
             "writers": lambda: freeze(c.leader("partition", 1, "ledger")),
             "backfill": lambda: away(c.kill, c.start, c.keepers, 12),
             "cutover": lambda: away(programs.kill, programs.start, ["streams", "flink"], 0),
             "retire": lambda: away(c.kill, c.start, c.nodes, 0)}
    options = {"readers": ["--policy", policy, "--yes"], "writers": ["--yes"], "cutover": ["--all"], "retire": ["--yes"]}
    for step, fault in steps.items():
        programs.demand_commits()
        words = ["migrate", step, "ledger", *options.get(step, ())]
        background(c.api.cli, *words)
        time.sleep(1)
        fault()
        deadline = now() + 120
        while (answer := c.api.cli(*words))[0]:
            assert now() < deadline, answer
        say(step, "is done")
    programs.demand_commits()
    answer = c.api.cli("migrate", "run", "flink-pooling", "--policy", policy, "--yes")
    assert answer[0] == 0, answer


def run(c, work, say):
    """Gives whether anything was wrong."""
    api, policy = c.api, pathlib.Path(work, "policy.yaml")
    policy.write_text(POLICY)
    for stream in ("ledger", *COPIES):
        api("stream/create", timeout=30, name=stream, partitions=2, contents="plaintext")
    proxy, programs = Proxy(c), Programs(api, work)
    try:
        programs.start(*programs.tellers, "streams", "flink")
        proxy.share = 0.02
        weather(c, programs, policy, say)
        more = Weather(c, work, "ledger", 2)
        for fault in ("cut_leader", "term_leader", "mute_leader", "cut_controller+keeper"):
            more.fault(fault)
            programs.demand_commits()
        proxy.share = 0
        programs.kill(*programs.tellers)
        write(Producer({**api.kafka("admin"), "enable.idempotence": True}), LAST)
        got = read(api, "ledger", lambda got: got[LAST] == 2)
        record = programs.said("asked") | {LAST}, programs.said("acknowledged"), got
        broken = judge(*record)
        for stream in COPIES:
            if (copy := read(api, stream, lambda copy: copy >= got)) != got:
                broken[f"inexact-copy {stream}"] = [f"{(got - copy).total()} missing", f"{(copy - got).total()} too many"]
    finally:
        programs.kill(*programs.running)
    say("acknowledged:", {name: len(programs.said("acknowledged", name)) for name in programs.tellers})
    say("delayed:", dict(collections.Counter(kind for kind, _ in proxy.delayed)))
    if missed := unnoticed(*record):
        broken["plant-missed"] = missed
    for rule, cases in broken.items():
        say("BROKEN", rule, *cases[:8])
        say("of which the proxy delayed a write:", *[case for case in cases[:8] for _, request in proxy.delayed if f'"{case}"'.encode() in request])
    return bool(broken)


if __name__ == "__main__":
    teller(os.environ["NAME"])

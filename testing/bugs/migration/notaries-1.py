"""notaries-1: an amendment and then `migrate run --again` skip the search for losses, and destroy a held person's values.
CONTROL=1 migrates to the same policy with no amendment, which is refused."""
import glob
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
import traceback

sys.dont_write_bytecode = True
sys.path.insert(0, os.path.abspath("testing/history"))
os.environ.setdefault("SHREDLOG", os.path.abspath("shredlog"))

import cluster
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

CONTROL = os.environ.get("CONTROL") == "1"


class SetUp(Exception):
    """The case could not be set up."""


def wait(test, seconds, pause=0.3):
    end = time.monotonic() + seconds
    while not (result := test()) and time.monotonic() < end:
        time.sleep(pause)
    return result


def need(holds, what):
    if not holds:
        raise SetUp(what)
    return holds


class Desk:
    """The command, the admin API and a stock Kafka client."""

    def __init__(self, api, work, nodes=None):
        self.api, self.work, self.cluster = api, work, nodes

    def file(self, name, text):
        with open(f"{self.work}/{name}", "w") as out:
            out.write(text)
        return f"{self.work}/{name}"

    def attempt(self, *words):
        status, text = self.api.cli(*words)
        line = f"$ {' '.join(map(str, words))} -> {status}: {' | '.join(text.strip().splitlines()[-5:])[-700:]}"
        print(line.replace(self.work + "/", ""), flush=True)
        return status, text

    def run(self, *words):
        status, text = self.attempt(*words)
        need(status == 0, f"{words[:2]} failed")
        return text

    def sealed(self, stream, policy, *more):
        self.run("stream", "create", stream, "--partitions", 1, "--policy", self.file(f"{stream}.yaml", policy), *more)

    def plain(self, stream):
        self.api("stream/create", name=stream, partitions=1, contents="plaintext")

    def send(self, stream, *events, **settings):
        """Each event is a value, or a key and a value. Gives each one's offset or error."""
        producer, answers = Producer({**self.api.kafka("writer"), "enable.idempotence": True, **settings}), []
        for event in events:
            key, value = event if isinstance(event, tuple) else (None, event)
            producer.produce(stream, json.dumps(value) if isinstance(value, dict) else value, key, partition=0,
                             on_delivery=lambda error, record: answers.append(error or record.offset()))
            producer.flush(60)
        return answers

    def append(self, stream, *events):
        answers = self.send(stream, *events)
        need(len(answers) == len(events) and all(isinstance(a, int) for a in answers), f"could not append: {answers}")

    def records(self, stream, name="reader"):
        consumer = Consumer({**self.api.kafka(name), "group.id": name, "enable.auto.commit": False, "enable.partition.eof": True,
                             "auto.offset.reset": "earliest", "fetch.wait.max.ms": 50})
        consumer.assign([TopicPartition(stream, 0, -2)])
        found, end = [], time.monotonic() + 40
        try:
            while time.monotonic() < end:
                if (record := consumer.poll(0.5)) is None:
                    continue
                if not record.error():
                    found.append(record)
                elif record.error().code() == KafkaError._PARTITION_EOF:
                    return found
            raise SetUp(f"could not read {stream} to its end")
        finally:
            consumer.close()

    def read(self, stream, name="reader"):
        return [r.value() and json.loads(r.value()) for r in self.records(stream, name)]

    def show(self, person):
        return self.api("erasure/show", ids=[str(person)])["people"][0]

    def receipts(self, ref):
        return [r["statement"] for r in self.api("erasure/receipts", ref=ref)["receipts"]]


class Local:
    """A cluster as `local start` leaves it, for a case with no faults."""

    def __init__(self, folder, port):
        self.folder = folder
        if subprocess.run([cluster.SHREDLOG, "local", "start", folder, "--port", str(port)], capture_output=True).returncode:
            self.close()
            raise SetUp("the cluster did not start")
        self.api = cluster.Api(folder)

    def close(self):
        for name in glob.glob(f"{self.folder}/*/pid"):
            try:
                with open(name) as file, open(f"/proc/{(pid := int(file.read().split()[0]))}/cmdline") as command:
                    if self.folder in command.read():
                        os.kill(pid, signal.SIGKILL)
            except (OSError, ValueError, IndexError):
                pass
        time.sleep(0.5)


def main(port, case, before=None, options=(), faults=False):
    """The case returns what is wrong, or nothing."""
    if not os.environ.get("HISTORY_OWN_NAMESPACE"):
        os.execv("testing/history/run", ["run", os.path.abspath(sys.argv[0])])
    work, nodes, status = tempfile.mkdtemp(prefix="notaries-"), None, 2
    try:
        os.environ.update(settings := before(work) if before else {})
        nodes = (cluster.Cluster if faults else Local)(f"{work}/cluster", port, *options)
        for name in settings:
            del os.environ[name]
        nodes.api("erasure/show", ids=["0"])
        wrong = case(Desk(nodes.api, work, nodes))
        print(f"BUG: {wrong}" if wrong else "OK")
        status = 1 if wrong else 0
    except Exception:
        traceback.print_exc()
        print("The case could not be set up.")
    finally:
        if nodes:
            nodes.close()
        shutil.rmtree(work, ignore_errors=True)
    sys.stdout.flush()
    os._exit(status)


QUARANTINE = "unattributed: quarantine\n"
OWN = "{id: $.id, owns: [$.name]}"
BOTH = OWN + ", {id: $.id, purpose: marketing, owns: [$.likes]}"


def policy(people, more="", clear=""):
    return more + f"entities:\n  order:\n    clear: [key, $.id{clear}]\n    people: [{people}]\n"


def values(d, stream):
    return [r.value() for r in d.records(stream)]


def migrate(d, stream, text, *more):
    return d.attempt("migrate", "run", stream, "--policy", d.file(stream + ".yaml", text), "--yes", *more)


def amend(d, stream, text):
    return d.attempt("policy", "apply", stream, "--policy", d.file(stream + ".yaml", text), "--yes")


def withdraw(d, person):
    d.run("erase", person, "--purpose", "marketing", "--until", "key-destroyed", "--yes")


def trial(d, s, control):
    old = policy(BOTH, "type: $.t\n" + QUARANTINE)
    d.sealed(s, old)
    d.append(s, {"t": "refund", "id": s, "invoice": "I", "likes": "tea", "iban": "GB1"})
    withdraw(d, s)
    d.run("hold", "add", s, "--ref", "case-1")
    new = old + "  refund: {clear: [key, $.id], people: [{id: $.id, purpose: tax, owns: [$.invoice]}, {id: $.id, purpose: marketing, owns: [$.likes]}]}\n"
    need(b"GB1" in (before := values(d, s))[0], f"not readable: {before}")
    if not control:
        status, text = amend(d, s, new)
        need(status == 0 or "destroy" in text, text)
        print("after the amendment:", values(d, s))
    status, text = migrate(d, s, new, "--again")
    need(status == 0 or "destroy" in text, text)
    print(before, "->", after := values(d, s))
    return after != before and "the migration destroyed a held person's values"


def case(d):
    d.run("purpose", "set", "marketing")
    d.run("purpose", "set", "tax", "--keep-for", "10y")
    return trial(d, "ada", CONTROL)


main(29000, case)

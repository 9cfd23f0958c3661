"""What the scripts add to the recorded history's rig: a verdict, stock clients, and servers' sizes."""
import json
import multiprocessing
import os
import random
import re
import subprocess
import tempfile
import threading
import time
import traceback
from contextlib import ExitStack, closing
from pathlib import Path

import yaml
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

import cluster

CONTROL = os.environ.get("CONTROL") == "1"
POLICY = "type: $.type\nentities:\n  order:\n    clear: [$.n, $.user]\n    people: [{id: $.user, owns: [$.name]}]\n"
PORT, BEGAN, NOISE = 14000, time.time(), random.Random(1).randbytes(1 << 20).hex()
CORES, processes = sorted(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
CLIENTS = os.path.abspath("testing/acceptance/clients")
cleanups = ExitStack()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def until(test, seconds, pause=0.3):
    """The first true result of the test, or the last false one."""
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(pause)
    return result


def need(result, what):
    """Without it, the case can't be set up."""
    if not result:
        raise RuntimeError(what)
    return result


def background(work, *arguments):
    (thread := threading.Thread(target=work, args=arguments, daemon=True)).start()
    return thread


def on(cores):
    return ["taskset", "-c", ",".join(map(str, cores))]


def spawn(*words, cores=CORES, **options):
    """Starts a program, which ends with the script."""
    process = subprocess.Popen([*on(cores), *map(str, words)], **options)
    cleanups.callback(process.kill)
    return process


def sh(script, **options):
    done = subprocess.run(["bash", "-ec", script], capture_output=True, text=True, **options)
    need(done.returncode == 0, f"{script}\n{done.stdout}{done.stderr}")
    return done.stdout


def java():
    return sh("source apps/distribution/src/bin/find-jdk; echo -n $JAVA_HOME") + "/bin/java"


def event(n, user, size=40):
    at = n * 7919 % (len(NOISE) - size)
    return json.dumps({"type": "order", "n": n, "user": user, "name": NOISE[at:at + size]}, ensure_ascii=False, separators=(",", ":")).encode()


def dotted(settings):
    return {name.replace("_", "."): value for name, value in settings.items()}


class Cluster(cluster.Cluster):
    """`each(name)` may give a server's `cores` to run on, `memory`, `env`, and `alone`, which sets it up as on a machine of its own."""

    def __init__(self, folder, port, *options, each=lambda name: {}, **more):
        self.each, self.work = each, os.path.dirname(folder)
        super().__init__(folder, port, *options, **more)

    def start(self, *names):
        for name in names:
            path, own = Path(f"{self.folder}/config/{name}.yaml"), self.each(name)
            for setting, value in ("cores", own.get("alone") and len(own["cores"])), ("memory_mb", own.get("memory")):
                if value:
                    path.write_text(re.sub(rf"\b{setting}: \d+", f"{setting}: {value}", path.read_text()))
            sharing = {} if own.get("alone") else {"SHREDLOG_CORES": "2", "SHREDLOG_CROWDED": "busy" if name in self.nodes else "light"}
            env = {**os.environ, **sharing, **own.get("env", {})}
            with open(f"{self.folder}/logs/{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([*on(own.get("cores", CORES)), self.launchers[name], "node", "run", "--config", path], env=env,
                                                      stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True, group=self.ports[name])

    def pid(self, name):
        return self.running[name].pid

    def file(self, name, content):
        """Saves it beside the cluster, and gives its path."""
        (path := Path(self.work, name)).write_bytes(content.encode() if isinstance(content, str) else content)
        return str(path)

    def healthy(self):
        return self.api.once("cluster/status", timeout=10)[1].get("healthy")

    def groups(self, stream):
        return [group for group in self.api("cluster/status")["groups"] if group.get("stream") == stream]

    def leaders(self, stream):
        return {group["number"]: group.get("leader") for group in self.groups(stream)}

    def alarms(self):
        status, reply = self.api.once("alarms", timeout=10)
        return [(alarm["kind"], alarm["message"][:300]) for alarm in reply] if status == 200 else [("no answer", reply)]

    def stopped(self):
        """The last words of each server that has stopped by itself."""
        def last_words(name):
            with open(f"{self.folder}/logs/{name}.log", errors="replace") as log:
                return [line[:400].strip() for line in log if '"error"' in line or not line.startswith("{")][-1:]
        return {name: last_words(name) for name in self.died()}

    def cli(self, *words, timeout=300):
        """(The command's exit code, or None if it had to be cut short; what it printed)."""
        try:
            code, text = self.api.cli(*words, timeout=timeout)
        except subprocess.TimeoutExpired:
            code, text = None, f"No end in {timeout} s."
        say("shredlog", *words, f"-> {code}:", text.strip()[-600:])
        return code, text

    def must(self, *words):
        code, text = self.cli(*words)
        need(code == 0, text)
        return text

    def user(self, name, *grants, **where):
        """Adds it, and gives its token."""
        issued = self.api("user/add", timeout=30, user=name)
        self.api.passwords[name] = issued["password"]
        if grants:
            self.api("grant", timeout=30, user=name, grants=grants, **where)
        return issued["token"]

    def create(self, stream, partitions, contents="sealed", policy=POLICY, **more):
        self.api("stream/create", timeout=100, name=stream, partitions=partitions, contents=contents, **{"policy": policy} if contents == "sealed" else {}, **more)

    def migration(self, stream):
        return self.api("migrate/status", stream=stream)

    def step(self, stream, word, **body):
        self.api(f"migrate/{word}", stream=stream, timeout=60, **body)
        need(until(lambda: [self.migration(stream)[key] for key in ("step", "state")] == [word, "done"], 120), f"{word} did not end")

    def before_backfill(self, stream, policy=POLICY):
        self.step(stream, "readers", policy=policy)
        self.step(stream, "writers")

    def producer(self, name="writer", **settings):
        return Producer({**self.api.kafka(name), "enable.idempotence": True, **dotted(settings)})

    def consumer(self, name, stream, partitions, offset=-2, **settings):
        client = Consumer({**self.api.kafka(name), "group.id": name, "enable.auto.commit": False, **dotted(settings)})
        client.assign([TopicPartition(stream, partition, offset) for partition in partitions])
        return client

    def load(self, stream, values, partitions=(0,), key=None, **settings):
        """Appends the values to those partitions in turn."""
        writer, errors = self.producer(**{"linger_ms": 50, "delivery_report_only_error": True, **settings}), []
        for n, value in enumerate(values):
            while True:
                try:
                    writer.produce(stream, value, key, partitions[n % len(partitions)], on_delivery=lambda error, _: error and errors.append(error))
                    break
                except BufferError:
                    writer.poll(0.05)
        need(writer.flush(200) == 0 and not errors, f"the appends failed: {errors[:1]}")

    def read(self, stream, partitions=(0,), seconds=15, name="reader"):
        """The values up to the partitions' ends, or as many as come in that time."""
        with closing(self.consumer(name, stream, partitions, enable_partition_eof=True, fetch_wait_max_ms=50)) as reader:
            values, left, end = [], set(partitions), time.time() + seconds
            while left and time.time() < end:
                for record in reader.consume(1000, 0.2):
                    if not record.error():
                        values.append(record.value())
                    elif record.error().code() == KafkaError._PARTITION_EOF:
                        left.discard(record.partition())
            return values


def real_sized(memory):
    """An `each` that gives log nodes so many megabytes, and a real node's collector."""
    return lambda name: {"memory": memory, "env": {"SHREDLOG_CROWDED": ""}} if name.startswith("node") else {}


class Founded(Cluster):
    """A secure cluster that `cluster init` makes from an inventory's lines, so its roles may lie apart."""

    def __init__(self, folder, port, nodes, each=lambda name: {}):
        need(os.environ.get("HISTORY_OWN_NAMESPACE"), "start this through testing/bugs/run")
        self.each, self.work, self.folder = each, os.path.dirname(folder), folder
        self.filtered, self.running, self.deaths, self.may_stop = True, {}, [], False
        lines = [{"host": "127.0.0.1", "port": port + 3 * n, "data": f"{folder}/{node['name']}", **node} for n, node in enumerate(nodes)]
        sh(f"'{cluster.SHREDLOG}' cluster init {self.file('inventory.yaml', yaml.safe_dump({'people': 1000, 'nodes': lines}))} {folder}")
        os.makedirs(f"{folder}/logs", exist_ok=True)
        self.ports = {line["name"]: line["port"] + 1 for line in lines}
        self.all, self.nodes = list(self.ports), []  # With no `nodes`, all start as light JVMs.
        self.api, self.launchers = cluster.Api(folder), dict.fromkeys(self.all, cluster.SHREDLOG)
        self.heal()
        self.start(*self.all)


def run(case, *options, kind=Cluster, in_memory=False, **settings):
    """Starts a cluster for the case, which gives (whether the behaviour was right, what it saw), and exits with the verdict."""
    code, seen = 2, "The case could not be set up."
    try:
        with cleanups:
            work = cleanups.enter_context(tempfile.TemporaryDirectory())
            if in_memory:
                sh(f"mount -t tmpfs -o size=40g memory {work}")
            cleanups.callback(unmount, work)
            c = cleanups.enter_context(closing(kind(f"{work}/cluster", PORT, *options, **settings)))
            cleanups.callback(lambda: [child.kill() for child in multiprocessing.active_children()])
            need(until(c.healthy, 400), "the cluster did not start")
            say("started")
            right, seen = case(c)
            code = 0 if right else 1
    except Exception:
        traceback.print_exc()
    print(" ".join(seen.splitlines()), flush=True)
    os._exit(code)  # Clients' threads may never end.


def unmount(folder):
    for path in reversed([line.split()[1] for line in Path("/proc/self/mounts").read_text().splitlines()]):
        if Path(path).is_relative_to(folder):
            subprocess.run(["umount", "--lazy", path], check=True)

"""stokers-1: one `backup create` over events of 45 MB runs two of three nodes of 1,024 MB out of heap.
CONTROL=1 stores the same bytes in events of 500 KB."""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback

from confluent_kafka import Consumer, Producer, TopicPartition

import cluster

CONTROL = bool(os.environ.get("CONTROL"))
POLICY = """
entities:
  note:
    clear: [$.user, $.n]
    people:
      - id: $.user
        owns: [$.name]
"""
BEGAN = time.time()


def say(*words):
    print(f"{time.time() - BEGAN:6.1f}", *words, flush=True)


def until(test, seconds, pause=0.3):
    end = time.time() + seconds
    while not (result := test()) and time.time() < end:
        time.sleep(pause)
    return result


def need(result, what):
    if not result:
        raise RuntimeError(what)
    return result


def note(user, n=0, size=20):
    return json.dumps({"user": user, "n": n, "name": "x" * size}).encode()


class Cluster(cluster.Cluster):
    def __init__(self, folder, port, *options, memory=None, keeper_memory=None, crowded=True):
        self.memory, self.keeper_memory, self.crowded, self.extra = memory, keeper_memory, crowded, {}
        super().__init__(folder, port, *options)

    def start(self, *names):
        for name in names:
            path, is_node = f"{self.folder}/config/{name}.yaml", name in self.nodes
            if memory := self.memory if is_node else self.keeper_memory:
                text = re.sub(r"memory_mb: \d+", f"memory_mb: {memory}", open(path).read())
                open(path, "w").write(text)
            env = {**os.environ, "SHREDLOG_CORES": "2", **self.extra.get(name, {})}
            if self.crowded or not is_node:
                env["SHREDLOG_CROWDED"] = "busy" if is_node else "light"
            with open(f"{self.folder}/logs/{name}.log", "a") as log:
                self.running[name] = subprocess.Popen([self.launchers[name], "node", "run", "--config", path], env=env,
                                                      stdin=subprocess.DEVNULL, stdout=log, stderr=log, group=self.ports[name])

    def healthy(self):
        return self.api.once("cluster/status", timeout=10)[1].get("healthy")

    def groups(self, kind, stream=None):
        return [g for g in self.api("cluster/status")["groups"] if g["kind"] == kind and g.get("stream") == stream]

    def producer(self, name="writer", **settings):
        return Producer({**self.api.kafka(name), "enable.idempotence": True, **{k.replace("_", "."): v for k, v in settings.items()}})

    def consumer(self, name, stream, partitions, offset=-2, **settings):
        client = Consumer({**self.api.kafka(name), "group.id": name, "enable.auto.commit": False, **{k.replace("_", "."): v for k, v in settings.items()}})
        client.assign([TopicPartition(stream, p, offset) for p in partitions])
        return client

    def peak_mb(self, name):
        try:
            return int(re.search(r"VmHWM:\s*(\d+)", open(f"/proc/{self.running[name].pid}/status").read())[1]) >> 10
        except (OSError, TypeError, KeyError):
            return 0

    def last_words(self, name):
        return [line[:400].strip() for line in open(f"{self.folder}/logs/{name}.log", errors="replace") if '"error"' in line or not line.startswith("{")][-2:]


def run(case, port, *options, **settings):
    """Runs a case, which gives (is it right, what was got), and exits with 0, 1 or 2."""
    top, c, code = tempfile.mkdtemp(prefix="stokers-"), None, 2
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        c = Cluster(f"{top}/c", port, *options, **settings)
        need(until(c.healthy, 120), "the cluster did not start")
        right, got = case(c)
        code = 0 if right else 1
        print("right:" if right else "WRONG:", got)
    except Exception:
        traceback.print_exc()
    finally:
        for process in c.running.values() if c else []:
            process.kill()
            process.wait()
        if os.environ.get("KEEP"):
            shutil.copytree(f"{top}/c/logs", os.environ["KEEP"], dirs_exist_ok=True)
        shutil.rmtree(top, ignore_errors=True)
        sys.stdout.flush()
        os._exit(code)


PARTS = int(os.environ.get("PARTS", 16))
SIZE, TOTAL = (int(os.environ.get(k, v)) for k, v in (("SIZE", 500_000 if CONTROL else 45_000_000), ("TOTAL", 1_440_000_000)))


def case(c):
    c.api("stream/create", name="big", partitions=PARTS, contents="sealed", policy=POLICY, timeout=60)
    need(until(c.healthy, 60), "not healthy")
    p, errors = c.producer(message_max_bytes=SIZE + 100_000, compression_type="lz4"), []
    for n in range(TOTAL // SIZE):
        p.produce("big", b'{"user":%d,"n":%d,"name":"%s"}' % (n, n, b"x" * SIZE), partition=n % PARTS, on_delivery=lambda e, _: e and errors.append(e))
        need(not p.flush(60) and not c.died() and not errors, f"not produced: {errors} {c.died()}")
    say("backing up")
    backup = subprocess.Popen([c.api.launcher, "backup", "create", f"{c.folder}/backup"], env={**os.environ, "SHREDLOG_PROFILE": c.api.profile},
                              stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    until(lambda: backup.poll() is not None or len(c.died()) > 1, 60)
    code = backup.poll()
    backup.kill()
    say(backup.communicate()[0][-400:])
    need(c.died() or code == 0, f"the backup ended with {code}")
    return not c.died(), f"exit code {code}; peak MB {[c.peak_mb(n) for n in c.nodes]}; stopped: { {n: c.last_words(n) for n in c.died()} }"


run(case, 26000, memory=int(os.environ.get("MEMORY", 1024)), crowded=False)

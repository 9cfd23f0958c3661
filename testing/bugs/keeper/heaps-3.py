"""heaps-3: on two cores, two long lists of erasures that are repeated after each 504 never end, and stop appends. CONTROL=1 leaves all cores."""
import json, os, re, shutil, signal, subprocess, sys, tempfile, time, traceback

from confluent_kafka import Producer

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

    def producer(self, name="writer", **settings):
        return Producer({**self.api.kafka(name), "enable.idempotence": True, **{k.replace("_", "."): v for k, v in settings.items()}})


def run(case, port, *options, **settings):
    """Runs a case, which gives (is it right, what was got), and exits with 0, 1 or 2."""
    top, c, code = tempfile.mkdtemp(prefix="heaps-"), None, 2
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


import threading, itertools
P = POLICY + "      - {id: $.user, purpose: tax, owns: [$.tax]}\n      - {id: $.user, purpose: ads, owns: [$.ads]}\n"
ev = lambda u: json.dumps({"user": u, "n": 0, "name": "x" * 20, "tax": "t", "ads": "a"}).encode()
def case(c):
    api = c.api
    api("purpose/set", timeout=30, name="tax", keep_for="40s"); api("purpose/set", timeout=30, name="ads")
    api("stream/create", name="notes", partitions=6, contents="sealed", policy=P, timeout=60)
    api("stream/create", name="old", partitions=6, contents="plaintext", timeout=60)
    p = c.producer(queue_buffering_max_messages=10**6)
    for u in range(300_000): p.produce("old", ev(u))
    p.flush()
    for word in "readers", "writers":
        api(f"migrate/{word}", stream="old", timeout=60, **{"policy": P} if word == "readers" else {})
        need(until(lambda: [api("migrate/status", stream="old")[k] for k in ("step", "state")] == [word, "done"], 120), word)
    api("migrate/backfill", stream="old", timeout=60)
    cores = ",".join(map(str, sorted(os.sched_getaffinity(0))[:2]))
    if not CONTROL:
        for server in c.running.values(): subprocess.run(["taskset", "-acp", cores, str(server.pid)], capture_output=True)
    acks, done = [time.time()], []
    def erase(first):
        while (status := (r := api.once("erase", timeout=70, ids=list(map(str, range(first, first + 100_000))), until="key-destroyed"))[0]) != 200:
            say(first, status, str(r[1])[:150]); time.sleep(.2)
        say(first, str(r[1])[:100]); done.append(time.time())
    for first in 0, 100_000: threading.Thread(target=erase, args=[first], daemon=True).start()
    began = time.time()
    for u in itertools.count(10**6):
        p.produce("notes", ev(u), on_delivery=lambda e, m: e or acks.append(time.time())); p.poll(0); time.sleep(.02)
        if time.time() > began + 120 or len(done) == 2 and time.time() > done[-1] + 45: break
    acks.append(time.time())
    gaps = [(round(a - BEGAN), round(b - a, 1)) for a, b in zip(acks, acks[1:]) if b - a > 1]
    return len(done) == 2 and all(g < 5 for _, g in gaps), f"lists done after {[round(d - began) for d in done]} s; gaps over 1 s (at, s): {gaps}"
run(case, 30000)

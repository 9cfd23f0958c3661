"""tellers-3: while syncs stall, small appends that each cover many partitions run their leader out of heap.
CONTROL=1 sends requests of the same size to one partition each."""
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
STALL_C = r'''
// LD_PRELOAD shim: fsync and fdatasync wait while the file named by STALL_WHILE exists, as on a disk that has stopped answering.
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>

static int sync_by(long call, int fd) {
  for (const char *flag = getenv("STALL_WHILE"); flag && !access(flag, F_OK);) usleep(20000);
  return syscall(call, fd);
}

int fsync(int fd) { return sync_by(SYS_fsync, fd); }
int fdatasync(int fd) { return sync_by(SYS_fdatasync, fd); }
'''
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

    def shim(self, *names):
        """Restarts them under stall.c, and gives the file whose presence makes their syncs wait."""
        library, flag = f"{self.folder}/stall.so", f"{self.folder}/stalled"
        subprocess.run(["gcc", "-shared", "-fPIC", "-o", library, "-x", "c", "-"], input=STALL_C, text=True, check=True)
        self.kill(*names, how=signal.SIGTERM)
        self.extra = dict.fromkeys(names, {"LD_PRELOAD": library, "STALL_WHILE": flag})
        self.start(*names)
        time.sleep(3)
        need(until(self.healthy, 120), "not healthy")
        return flag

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
    top, c, code = tempfile.mkdtemp(prefix="strains-"), None, 2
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


import resource, selectors, socket, struct, threading
from wire import ProduceRequest, batch

CONNECTIONS, EACH = int(os.environ.get("CONNECTIONS", 600)), 64
STALL = int(os.environ.get("STALL", 10))


def request(name, partition, events):
    data = struct.pack(">hhih", 0, 7, 0, len(name)) + name.encode() + (r := ProduceRequest[7](None, -1, 30000, [("notes", [(p, events) for p in partition])])).encode()
    return struct.pack(">i", len(data)) + data


def case(c):
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    flag = STALL and c.shim(*c.nodes)
    c.api("stream/create", name="notes", partitions=360, contents="sealed", policy=POLICY, timeout=60)
    need(until(c.healthy, 120), "not healthy")
    led = need([g["number"] for g in c.groups("partition", "notes") if g["leader"] == "node-1"], "node-1 leads nothing")
    events = batch([(int(time.time() * 1000), None, note(0, 0, 13_000 if CONTROL else 4), [])])
    burst = b"".join(request("app", [led[n]] if CONTROL else led[:130], events) for n in range(EACH))
    host, port = c.api.bootstrap.split(",")[0].split(":")
    waiting, left, heard, answered = selectors.DefaultSelector(), {}, {}, 0
    for _ in range(CONNECTIONS):
        link = socket.create_connection((host, int(port)))
        link.setblocking(False)
        waiting.register(link, selectors.EVENT_READ | selectors.EVENT_WRITE)
        left[link], heard[link] = memoryview(burst), b""
    if STALL:
        open(flag, "w").close()
        threading.Timer(STALL, os.remove, [flag]).start()
    began = time.time()
    while answered < CONNECTIONS * EACH and time.time() < began + 30 and waiting.get_map() and not c.died():
        for key, ready in waiting.select(0.3):
            link = key.fileobj
            try:
                if ready & selectors.EVENT_WRITE:
                    left[link] = left[link][link.send(left[link]):]
                    if not left[link]:
                        waiting.modify(link, selectors.EVENT_READ)
                if ready & selectors.EVENT_READ:
                    heard[link] += need(link.recv(65536), "closed")
                    while len(heard[link]) >= (size := 4 + int.from_bytes(heard[link][:4], "big")):
                        heard[link], answered = heard[link][size:], answered + 1
            except (OSError, RuntimeError):
                waiting.unregister(link)
    took = time.time() - began
    until(c.died, 2)
    return not c.died(), f"{answered} of {CONNECTIONS * EACH} requests of {len(burst) // EACH} bytes answered in {took:.0f} s; peak MB {c.peak_mb('node-1')}; stopped: { {n: c.last_words(n) for n in c.died()} }"


run(case, 25000, memory=int(os.environ.get("MEMORY", 1024)), crowded=False)

"""bilges-2: once unused groups fill the offsets' room, no consumer can join any group, though there are no members.
CONTROL=1 fills the room with the same commits, by groups that never had a member."""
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
    top, c, code = tempfile.mkdtemp(prefix="bilges-"), None, 2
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


import asyncio, collections, struct, uuid
PARTS = 8


def text(s):
    return bytes([len(s) + 1]) + s.encode()


async def jobs(c):
    """Short jobs, each in a group of its own: join, commit, leave, in the requests that Java's consumer sends."""
    seen, end = collections.Counter(), time.time() + 150

    async def worker():
        links = {}

        async def call(port, key, version, body, flexible=True):
            if port not in links:
                links[port] = await asyncio.open_connection("127.0.0.1", port)
            reader, writer = links[port]
            data = struct.pack(">hhih", key, version, 0, 3) + b"job" + b"\0" * flexible + body
            writer.write(struct.pack(">i", len(data)) + data)
            return (await reader.readexactly(int.from_bytes(await reader.readexactly(4), "big")))[4 + flexible:]

        first = int(c.api.bootstrap.split(",")[0].split(":")[1])
        while seen["commit", 28] < 3000 and time.time() < end:
            group, member = f"job-{uuid.uuid4()}", uuid.uuid4().hex[:22]
            found = await call(first, 10, 0, struct.pack(">h", len(group)) + group.encode(), False)
            if found[:2] != b"\0\0":
                continue
            port, epoch = int.from_bytes(found[-4:], "big"), -1
            beat = lambda epoch, rest: call(port, 68, 0, text(group) + text(member) + struct.pack(">i", epoch) + b"\0\0" + rest)
            if not CONTROL:
                joined = await beat(0, struct.pack(">i", 30000) + b"\2" + text("orders") + b"\0\1\0")
                seen["join", code := int.from_bytes(joined[4:6], "big")] += 1
                if code:
                    if seen["join", 14] > 6000:
                        return
                    continue
                epoch = int.from_bytes(joined[7 + max(1, joined[7]):][:4], "big")
            offsets = b"".join(struct.pack(">iqi", p, 1, -1) + b"\1\0" for p in range(PARTS))
            reply = await call(port, 8, 9, text(group) + struct.pack(">i", epoch) + text("" if CONTROL else member) + b"\0\2" + text("orders") + bytes([PARTS + 1]) + offsets + b"\0\0")
            seen["commit", int.from_bytes(reply[-5:-3], "big")] += 1
            if not CONTROL:
                seen["leave", int.from_bytes((await beat(-1, struct.pack(">i", -1) + b"\0\0\0\0"))[4:6], "big")] += 1

    await asyncio.gather(*(worker() for _ in range(150)))
    return dict(seen)


def case(c):
    c.api("stream/create", name="orders", partitions=PARTS, contents="plaintext", timeout=60)
    need(until(c.healthy, 60), "not healthy")
    p = c.producer()

    def billing(seconds):
        """Six long-standing groups each start their one consumer, read the new events, commit and stop."""
        [p.produce("orders", b"x", partition=n) for n in range(PARTS)]
        need(not p.flush(20), "not produced")
        clients = [Consumer({**c.api.kafka("billing"), "group.id": f"billing-{n}", "auto.offset.reset": "earliest"}) for n in range(6)]
        [k.subscribe(["orders"]) for k in clients]
        got, end = [0] * 6, time.time() + seconds
        while min(got) < PARTS and time.time() < end:
            for n, k in enumerate(clients):
                got[n] += (m := k.poll(0.05)) is not None and not m.error()
        [k.close() for k in clients]
        return got

    need(billing(30) == [PARTS] * 6, "the groups did not read at first")
    say("(request, error code): count", seen := asyncio.run(jobs(c)))
    need(seen.get(("commit", 28)) or seen.get(("join", 14)), "the room did not fill")
    got = billing(int(os.environ.get("WAIT", 60)))
    say(c.api.cli("alarms")[1][:600])
    return got == [PARTS] * 6, f"with no member in any other group, six existing groups read {got} of {PARTS} events each; stopped: {c.died()}"


run(case, 30000, memory=int(os.environ.get("MEMORY", 1024)), crowded=False)

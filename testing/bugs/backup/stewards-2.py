"""stewards-2: a takeover forgets a `--start latest` group that began after the backup and has yet to commit, if 100 others
have begun since. So it skips new events. CONTROL=1 leaves those out."""
import json, os, shutil, signal, subprocess, sys, tempfile, threading, time, traceback

from cluster import SHREDLOG, Cluster
from confluent_kafka import Consumer, KafkaError, Producer, TopicPartition

CONTROL = os.environ.get("CONTROL") == "1"
WORK, BEGAN, CLOSERS = tempfile.mkdtemp(prefix="stewards."), time.time(), []
BACKUP = f"{WORK}/backup"
POLICY = "version: 2\ntype: $.type\nentities:\n" + "".join(
    f"  {kind}:\n    clear: [$.type, $.user, $.n]\n    people: [{{id: $.user, owns: [$.name]}}]\n" for kind in ("order", "refund"))


def say(*words):
    print(f"[{time.time() - BEGAN:5.1f}]", " ".join(map(str, words)).replace(WORK + "/", ""), flush=True)


def need(result, what):
    if not result:
        raise RuntimeError(what)
    return result


def until(test, seconds):
    end = time.time() + seconds
    while not (got := test()) and time.time() < end:
        time.sleep(0.3)
    return got


def file(name, text):
    with open(path := f"{WORK}/{name}", "w") as out:
        out.write(text)
    return path


def healthy(c, seconds=90):
    return until(lambda: c.api.once("cluster/status", timeout=5)[1].get("healthy"), seconds)


def site(name, port, *options, **more):
    c = Cluster(f"{WORK}/{name}", port, *options, **more)
    CLOSERS.append(c.close)
    need(healthy(c), f"{name} is not healthy")
    return c


def run(c, *words, **more):
    code, text = c.api.cli(*words, **more)
    lines = [" ".join(line.split()) for line in text.splitlines() if not line.endswith("...")]
    say(f"{os.path.basename(c.folder)}$", *words, "->", code, " | ".join(lines[:2] + lines[2:][-4:])[:1100])
    return code, text


def must(c, *words, **more):
    code, text = run(c, *words, **more)
    need(code == 0, f"{words[:2]} failed")
    return text


def event(user, n=0, kind="order"):
    return {"type": kind, "user": user, "name": f"Name of {user}", "n": n}


def write(settings, stream, events, partition=0, seconds=30):
    """The offsets of those that were acknowledged."""
    producer, offsets = Producer({**settings, "enable.idempotence": True, "message.timeout.ms": seconds * 1000}), []
    for one in events:
        producer.produce(stream, json.dumps(one), partition=partition, on_delivery=lambda error, m: error or offsets.append(m.offset()))
    producer.flush(seconds + 2)
    return offsets


def read(settings, stream, partition=0, start=-2, seconds=20, commit=False):
    """The values up to the end, or None if that isn't reached. A start of -1001 is the group's position."""
    consumer = Consumer({"group.id": settings["client.id"], "enable.auto.commit": False, "enable.partition.eof": True, **settings})
    consumer.assign([TopicPartition(stream, partition, start)])
    got, end = [], time.time() + seconds
    try:
        while time.time() < end:
            for m in consumer.consume(1000, 0.2):
                if not m.error():
                    got.append(json.loads(m.value()))
                elif m.error().code() == KafkaError._PARTITION_EOF:
                    if commit and got:
                        consumer.commit(asynchronous=False)
                    return got
    finally:
        consumer.close()


def main(case):
    """The case says whether the bug showed."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        code = 1 if case() else 0
    except BaseException:
        traceback.print_exc()
        code = 2
    for close in reversed(CLOSERS):
        close()
    if not os.environ.get("KEEP"):
        shutil.rmtree(WORK, ignore_errors=True)
    say(["right behaviour", "BUG", "could not set the case up"][code])
    os._exit(code)


def heir(old, name, port, nodes=1):
    return site(name, port, "--keepers-of", old.api.profile, "--nodes", nodes)


def case():
    old = site("old", 26000, "--nodes", 1)
    must(old, "stream", "create", "events", "--policy", file("policy.yaml", POLICY))
    must(old, "consumer", "set", "billing", "--stream", "events", "--reads", "open", "--types", "order", "--start", "latest")

    def consume(c):
        got = read(c.api.kafka("billing"), "events", start=-1001, commit=True)
        need(got is not None, "no read")
        return [one["n"] for one in got]

    need(write(old.api.kafka("shop"), "events", [event("ada", 0)]), "no append")
    must(old, "backup", "create", BACKUP)
    consume(old)
    if not CONTROL:
        must(old, "consumer", "set", "screen", "--stream", "events", "--reads", "open", "--start", "latest")
        for n in range(100):
            screen = Consumer({**old.api.kafka("screen"), "group.id": f"screen-{n}"})
            screen.committed([TopicPartition("events", 0)], 20)
            screen.close()
    old.kill(*old.nodes)
    new = heir(old, "new", 26200)
    must(new, "backup", "restore", BACKUP, "--takeover", "--yes")
    got = []
    for n in 2, 3:
        need(write(new.api.kafka("shop"), "events", [event("ada", n)]), "no append")
        got += consume(new)
    say("of the new events [2, 3], billing got", got)
    return got != [2, 3]


main(case)
